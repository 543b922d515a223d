package io.shardfence.server.resp;

import java.util.function.Supplier;

/** Turns one connection's commands into executions. */
final class CommandDispatcher {
    private final Keyspace keyspace;
    private final ServerInfo info;
    private final Handshake handshake;
    private final TransactionCommands transaction;
    private final ReplayCheck replayCheck;

    CommandDispatcher(
            RouterContext router, Handshake handshake, TransactionCommands transaction, ReplayCheck replayCheck) {
        this.keyspace = router.keyspace();
        this.info = router.info();
        this.handshake = handshake;
        this.transaction = transaction;
        this.replayCheck = replayCheck;
    }

    Execution dispatchCommand(String name, Request.Command command) {
        info.recordCommand();
        boolean endsAppliedRest = replayCheck.endsAppliedRest(name);
        replayCheck.recordCommand(name, command);
        Reply refusal = handshake.findRefusal(name);
        if (!handshake.isAuthenticated() && !name.equals("AUTH") && !name.equals("HELLO")) {
            return Execution.createImmediate(Handshake.AUTH_REQUIRED);
        } else if (refusal != null) {
            return transaction.refuseCommand(Execution.createImmediate(refusal));
        } else if (endsAppliedRest) {
            return ReplayCheck.createAppliedRestError(name);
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
        ParsedCommand parsed = DataCommands.parseCommand(name, command);
        if (parsed != null) {
            return replayCheck.guardCommand(parsed, () -> {
                var unused = transaction.runMulti();
                return transaction.queueCommand(command, parsed);
            });
        }
        return switch (name) {
            case "SCAN" -> ScanExecution.parseScan(keyspace, command);
            case "RANGE" -> RangeExecution.parseRange(keyspace, command);
            case "DBSIZE" -> runWithoutArguments(command, info::createDbsize);
            case "INFO" -> info.parseInfo(command);
            case "WATCH" -> transaction.parseWatch(command);
            case "UNWATCH" -> runWithoutArguments(command, transaction::runUnwatch);
            case "MULTI" -> runWithoutArguments(command, transaction::runMulti);
            default -> Execution.createImmediate(handshake.runCommand(name, command));
        };
    }

    private ParsedCommand parseQueuedCommand(String name, Request.Command command) {
        ParsedCommand parsed = DataCommands.parseCommand(name, command);
        if (parsed != null) {
            return parsed;
        }
        return switch (name) {
            case "PING", "ECHO" -> Execution.createImmediate(handshake.runCommand(name, command));
            case "UNWATCH" ->
                Execution.createImmediate(command.getArgumentCount() == 1 ? Reply.OK : command.createArityError());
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
