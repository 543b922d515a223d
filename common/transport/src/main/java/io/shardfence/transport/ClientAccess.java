package io.shardfence.transport;

import io.shardfence.protocol.DataRelays;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.transport.auth.Permission;
import io.shardfence.transport.auth.Principal;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one client connection to the peer port may do. */
sealed interface ClientAccess {
    /** In a cluster without credentials. */
    ClientAccess UNRESTRICTED = new Unrestricted();

    /** Returns what the node's logic receives of {@code message}, or null. {@code replies} gets the refusals of the rest. */
    @Nullable
    Envelope filterRequest(Envelope message, Consumer<Envelope> replies);

    record Unrestricted() implements ClientAccess {
        @Override
        public Envelope filterRequest(Envelope message, Consumer<Envelope> replies) {
            return message;
        }
    }

    record Denied(ClientRefusal refusal) implements ClientAccess {
        @Override
        public @Nullable Envelope filterRequest(Envelope message, Consumer<Envelope> replies) {
            if (message.hasDataRequest()) {
                replies.accept(refusal.createReply(message.getDataRequest()));
            } else if (message.hasShardQuery()) {
                replies.accept(refusal.createReply(message.getShardQuery()));
            } else if (message.hasAdminRequest()) {
                replies.accept(refusal.createReply(message.getAdminRequest()));
            }
            return null;
        }
    }

    record Authenticated(Principal principal, String host) implements ClientAccess {
        @Override
        public @Nullable Envelope filterRequest(Envelope message, Consumer<Envelope> replies) {
            Envelope request = DataRelays.unwrapMessage(message);
            if (principal.isRevoked()) {
                // The connection is about to close, and the client may have a newer password for its retry.
                return null;
            } else if (request.hasDataRequest()) {
                return filterOperations(message, request.getDataRequest(), replies);
            }
            Permission permission = request.hasShardQuery()
                    ? Permission.forQuery(request.getShardQuery())
                    : Permission.forRequest(request.getAdminRequest());
            if (!principal.hasPermission(permission)) {
                return denyPermission(permission).filterRequest(request, replies);
            } else if (!message.hasAdminRequest()) {
                return message;
            }
            return message.toBuilder()
                    .setAdminRequest(Users.stampCaller(
                                    message.getAdminRequest(),
                                    claimed -> Users.formatCaller(
                                            principal.getName(), claimed.isEmpty() ? "java" : claimed, host))
                            .toBuilder()
                            .setCredentialId(principal.getCredentialId()))
                    .build();
        }

        private Envelope filterOperations(Envelope message, DataRequest request, Consumer<Envelope> replies) {
            if (principal.hasPermission(Permission.WRITE_ROWS) && permitsAll(request)) {
                return message;
            }
            DataRequest.Builder permitted = request.toBuilder().clearOperations();
            if (!principal.hasPermission(Permission.WRITE_ROWS)) {
                permitted.clearConfirmedWrites().clearWithdrawnWrites();
            }
            for (Operation operation : request.getOperationsList()) {
                Permission permission = Permission.forOperation(operation);
                if (principal.hasPermission(permission)) {
                    permitted.addOperations(operation);
                } else if (!principal.isRevoked()) {
                    replies.accept(denyPermission(permission)
                            .refusal()
                            .createReply(DataRequest.newBuilder()
                                    .addOperations(operation)
                                    .build()));
                }
            }
            Envelope filtered = Envelope.newBuilder().setDataRequest(permitted).build();
            return message.hasDataRelay()
                    ? DataRelays.wrapMessage(message.getDataRelay().getDestination(), filtered)
                    : filtered;
        }

        private boolean permitsAll(DataRequest request) {
            for (Operation operation : request.getOperationsList()) {
                if (!principal.hasPermission(Permission.forOperation(operation))) {
                    return false;
                }
            }
            return true;
        }

        private Denied denyPermission(Permission permission) {
            return new Denied(new ClientRefusal(ResultCode.RESULT_CODE_INVALID, principal.describeRefusal(permission)));
        }
    }
}
