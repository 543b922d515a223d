package io.shardfence.server.resp;

import io.shardfence.protocol.wire.OperationKind;

/** Turns one connection's commands into executions. */
final class CommandDispatcher {
    private static final String NO_TRANSACTIONS = "transactions are not supported";

    private final Keyspace keyspace;
    private final Handshake handshake;
    /**
     * Set from MULTI to its EXEC or DISCARD. MULTI itself succeeds, because after an error some clients go on to send the
     * transaction, which must not run, and others never send the EXEC that would end the refusal.
     */
    private boolean inRefusedTransaction;

    CommandDispatcher(Keyspace keyspace, Handshake handshake) {
        this.keyspace = keyspace;
        this.handshake = handshake;
    }

    Execution dispatchCommand(String name, Request.Command command) {
        if (!handshake.isAuthenticated() && !name.equals("AUTH") && !name.equals("HELLO")) {
            return Execution.createImmediate(Handshake.AUTH_REQUIRED);
        } else if (inRefusedTransaction) {
            return refuseTransactionCommand(name);
        }
        return switch (name) {
            case "GET" -> DataCommands.parseGet(command);
            case "SET" -> DataCommands.parseSet(command);
            case "MGET" -> DataCommands.parseMultiKey(OperationKind.OPERATION_KIND_GET, command);
            case "EXISTS" -> DataCommands.parseMultiKey(OperationKind.OPERATION_KIND_EXISTS, command);
            case "DEL" -> DataCommands.parseMultiKey(OperationKind.OPERATION_KIND_DELETE, command);
            case "SCAN" -> ScanExecution.parseScan(keyspace, command);
            case "MULTI" -> {
                inRefusedTransaction = true;
                yield Execution.createImmediate(Reply.OK);
            }
            default -> Execution.createImmediate(handshake.runCommand(name, command));
        };
    }

    private Execution refuseTransactionCommand(String name) {
        inRefusedTransaction = !name.equals("EXEC") && !name.equals("DISCARD");
        return switch (name) {
            case "EXEC" -> Execution.createError("EXECABORT " + NO_TRANSACTIONS + ", so nothing has run");
            case "DISCARD" -> Execution.createImmediate(Reply.OK);
            default ->
                Execution.createError("ERR " + NO_TRANSACTIONS + ", so nothing runs from MULTI to EXEC or DISCARD");
        };
    }
}
