package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.OperationKind;
import java.util.List;

/** The commands that read and write rows. */
final class DataCommands {
    private DataCommands() {}

    static Execution parseGet(Request.Command command) {
        if (command.getArgumentCount() != 2) {
            return Execution.createImmediate(command.createArityError());
        }
        return createSingleKeyExecution(OperationKind.OPERATION_KIND_GET, command, ByteString.EMPTY);
    }

    static Execution parseSet(Request.Command command) {
        if (command.getArgumentCount() < 3) {
            return Execution.createImmediate(command.createArityError());
        }
        OperationKind kind = OperationKind.OPERATION_KIND_SET;
        for (int index = 3; index < command.getArgumentCount(); index++) {
            String option = command.getKeyword(index);
            if (!option.equals("NX") && !option.equals("XX")) {
                return Execution.createError(
                        "ERR syntax error: SET supports only NX and XX, not '" + command.getText(index) + "'");
            } else if (!option.equals(command.getKeyword(3))) {
                return Execution.createError("ERR syntax error: NX and XX exclude each other");
            }
            kind = option.equals("NX")
                    ? OperationKind.OPERATION_KIND_SET_IF_ABSENT
                    : OperationKind.OPERATION_KIND_SET_IF_PRESENT;
        }
        return createSingleKeyExecution(kind, command, command.arguments().get(2));
    }

    /** Parses MGET, EXISTS or DEL. Every key is checked first, so that a refused DEL has deleted nothing. */
    static Execution parseMultiKey(OperationKind kind, Request.Command command) {
        if (command.getArgumentCount() < 2) {
            return Execution.createImmediate(command.createArityError());
        }
        List<ByteString> keys = command.arguments().subList(1, command.getArgumentCount());
        for (ByteString key : keys) {
            if (key.size() > Limits.MAX_KEY_BYTES) {
                return Execution.createError(
                        "ERR key of " + key.size() + " bytes exceeds the limit of " + Limits.MAX_KEY_BYTES);
            }
        }
        return new MultiKeyExecution(kind, keys);
    }

    static Reply createValueReply(DataResult result) {
        return result.status() == DataResult.Status.OK ? new Reply.Bulk(result.value()) : Reply.NULL;
    }

    private static Execution createSingleKeyExecution(OperationKind kind, Request.Command command, ByteString value) {
        ByteString key = command.arguments().get(1);
        return (window, onReply) -> {
            window.addOperation(kind, key, value, result -> onReply.accept(createReply(kind, result)));
            return true;
        };
    }

    private static Reply createReply(OperationKind kind, DataResult result) {
        if (result.isFailure()) {
            return Reply.createError(result);
        } else if (kind == OperationKind.OPERATION_KIND_GET) {
            return createValueReply(result);
        }
        return result.status() == DataResult.Status.OK ? Reply.OK : Reply.NULL;
    }
}
