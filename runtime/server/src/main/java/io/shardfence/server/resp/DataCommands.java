package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.routing.KeyTransaction.Step;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The commands that read and write rows. */
final class DataCommands {
    private static final Map<String, OperationKind> CONDITIONS =
            Map.of("NX", OperationKind.OPERATION_KIND_SET_IF_ABSENT, "XX", OperationKind.OPERATION_KIND_SET_IF_PRESENT);

    private DataCommands() {}

    static Execution parseGet(Request.Command command) {
        if (command.getArgumentCount() != 2) {
            return Execution.createImmediate(command.createArityError());
        }
        return createSingleKeyCommand(command, new Step(OperationKind.OPERATION_KIND_GET, ByteString.EMPTY));
    }

    static Execution parseSet(Request.Command command) {
        if (command.getArgumentCount() < 3) {
            return Execution.createImmediate(command.createArityError());
        }
        OperationKind kind = OperationKind.OPERATION_KIND_SET;
        boolean returnsValue = false;
        for (int index = 3; index < command.getArgumentCount(); index++) {
            String option = command.getKeyword(index);
            OperationKind condition = CONDITIONS.get(option);
            if (option.equals("GET")) {
                returnsValue = true;
            } else if (condition == null) {
                return Execution.createError(
                        "ERR syntax error: SET supports only NX, XX and GET, not '" + command.getText(index) + "'");
            } else if (kind != OperationKind.OPERATION_KIND_SET && kind != condition) {
                return Execution.createError("ERR syntax error: NX and XX exclude each other");
            } else {
                kind = condition;
            }
        }
        return createSingleKeyCommand(
                command, new Step(kind, command.arguments().get(2), returnsValue));
    }

    /** Parses MGET, EXISTS, DEL or WATCH. Every key is checked first, so that a refused DEL has deleted nothing. */
    static Execution parseMultiKey(OperationKind kind, Request.Command command) {
        if (command.getArgumentCount() < 2) {
            return Execution.createImmediate(command.createArityError());
        }
        List<ByteString> keys = command.arguments().subList(1, command.getArgumentCount());
        for (ByteString key : keys) {
            if (key.size() > Limits.MAX_KEY_BYTES) {
                return refuseLongKey(key);
            }
        }
        return new MultiKeyExecution(kind, keys);
    }

    static Reply createValueReply(DataResult result) {
        return result.status() == DataResult.Status.OK ? new Reply.Bulk(result.value()) : Reply.NULL;
    }

    private static Execution createSingleKeyCommand(Request.Command command, Step step) {
        ByteString key = command.arguments().get(1);
        return key.size() > Limits.MAX_KEY_BYTES ? refuseLongKey(key) : new SingleKeyCommand(key, step);
    }

    private static Execution refuseLongKey(ByteString key) {
        return Execution.createError(
                "ERR key of " + key.size() + " bytes exceeds the limit of " + Limits.MAX_KEY_BYTES);
    }

    private record SingleKeyCommand(ByteString key, Step step) implements RowCommand {
        @Override
        public boolean startOperations(OperationWindow window, Consumer<Reply> onReply) {
            window.addOperation(key, step, result -> onReply.accept(createReply(List.of(result))));
            return true;
        }

        @Override
        public List<ByteString> getKeys() {
            return List.of(key);
        }

        @Override
        public Step getStep() {
            return step;
        }

        @Override
        public Reply createReply(List<DataResult> results) {
            DataResult result = results.get(0);
            if (result.isFailure()) {
                return Reply.createError(result);
            } else if (step.returnsValue()) {
                return createValueReply(result);
            }
            return result.status() == DataResult.Status.OK ? Reply.OK : Reply.NULL;
        }
    }
}
