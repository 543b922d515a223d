package io.shardfence.server.resp;

/** A command whose parsing had no effect, so that it can wait for an EXEC. */
sealed interface ParsedCommand permits RowCommand, Execution.Immediate {
    /** Returns the execution outside a transaction. */
    Execution createExecution();
}
