package io.shardfence.server.resp;

import io.shardfence.protocol.wire.OperationKind;
import java.util.function.Supplier;

/** Turns one connection's commands into executions. */
final class CommandDispatcher {
    private final Keyspace keyspace;
    private final Handshake handshake;
    private final TransactionCommands transaction;

    CommandDispatcher(Keyspace keyspace, Handshake handshake, TransactionCommands transaction) {
        this.keyspace = keyspace;
        this.handshake = handshake;
        this.transaction = transaction;
    }

    Execution dispatchCommand(String name, Request.Command command) {
        if (!handshake.isAuthenticated() && !name.equals("AUTH") && !name.equals("HELLO")) {
            return Execution.createImmediate(Handshake.AUTH_REQUIRED);
        } else if (name.equals("EXEC")) {
            return transaction.parseExec(command);
        } else if (name.equals("DISCARD")) {
            return runWithoutArguments(command, transaction::runDiscard);
        } else if (transaction.isQueueing()) {
            return transaction.queueCommand(command, parseQueuedCommand(name, command));
        }
        return parseCommand(name, command);
    }

    private Execution parseCommand(String name, Request.Command command) {
        return switch (name) {
            case "GET" -> DataCommands.parseGet(command);
            case "SET" -> DataCommands.parseSet(command);
            case "MGET" -> DataCommands.parseMultiKey(OperationKind.OPERATION_KIND_GET, command);
            case "EXISTS" -> DataCommands.parseMultiKey(OperationKind.OPERATION_KIND_EXISTS, command);
            case "DEL" -> DataCommands.parseMultiKey(OperationKind.OPERATION_KIND_DELETE, command);
            case "SCAN" -> ScanExecution.parseScan(keyspace, command);
            case "WATCH" -> transaction.parseWatch(command);
            case "UNWATCH" -> runWithoutArguments(command, transaction::runUnwatch);
            case "MULTI" -> runWithoutArguments(command, transaction::runMulti);
            default -> Execution.createImmediate(handshake.runCommand(name, command));
        };
    }

    /** Only commands whose parsing has no effect can wait for an EXEC. */
    private Execution parseQueuedCommand(String name, Request.Command command) {
        return switch (name) {
            case "GET", "SET", "MGET", "EXISTS", "DEL", "PING", "ECHO" -> parseCommand(name, command);
            case "UNWATCH" -> runWithoutArguments(command, () -> Execution.createImmediate(Reply.OK));
            default ->
                Execution.createError("ERR Command '" + command.getName() + "' not allowed inside a transaction");
        };
    }

    private Execution runWithoutArguments(Request.Command command, Supplier<Execution> action) {
        return command.getArgumentCount() == 1
                ? action.get()
                : transaction.refuseCommand(Execution.createImmediate(command.createArityError()));
    }
}
