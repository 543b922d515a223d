package io.shardfence.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.User;
import io.shardfence.protocol.wire.UserRole;
import io.shardfence.protocol.wire.UserTable;
import io.shardfence.transport.auth.Authenticator;
import io.shardfence.transport.auth.Principal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientAccessTest {
    private static final Operation SET = Operation.newBuilder()
            .setKind(OperationKind.OPERATION_KIND_SET)
            .setSequence(1)
            .build();
    /** The token lets it pass the fence of a restore. */
    private static final Operation RESTORING_SET =
            SET.toBuilder().setSequence(2).setRestoreToken(7).build();

    private final List<Envelope> replies = new ArrayList<>();

    @Test
    void writerMayNotUseARestoreToken() {
        assertThat(filterOperations(UserRole.USER_ROLE_WRITER)).containsExactly(SET);
        assertThat(replies)
                .flatMap(reply -> reply.getDataReply().getResultsList())
                .singleElement()
                .satisfies(result -> {
                    assertThat(result.getSequence()).isEqualTo(RESTORING_SET.getSequence());
                    assertThat(result.getCode()).isEqualTo(ResultCode.RESULT_CODE_INVALID);
                });
    }

    @Test
    void operatorMayUseARestoreToken() {
        assertThat(filterOperations(UserRole.USER_ROLE_OPERATOR)).containsExactly(SET, RESTORING_SET);
        assertThat(replies).isEmpty();
    }

    private List<Operation> filterOperations(UserRole role) {
        byte[] password = "secret".getBytes(UTF_8);
        User.Builder user = User.newBuilder().setName("ada").setRole(role);
        user.addPasswordsBuilder().setSha256(Users.hashPassword(password));
        Authenticator authenticator = new Authenticator(() -> 0);
        authenticator.setUserTable(UserTable.newBuilder().addUsers(user).build());
        Principal principal = authenticator.authenticatePassword(Authenticator.Protocol.PEER, null, password, "host");
        Envelope request = Envelope.newBuilder()
                .setDataRequest(DataRequest.newBuilder().addOperations(SET).addOperations(RESTORING_SET))
                .build();
        return new ClientAccess.Authenticated(principal, "host")
                .filterRequest(request, replies::add)
                .getDataRequest()
                .getOperationsList();
    }
}
