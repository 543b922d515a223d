package io.shardfence.checker;

/**
 * One call of a command, from its send until its reply or the caller's timeout.
 *
 * @param safeToSnapshot the field of that name in a stop's reply; otherwise false
 */
public record CommandAttempt(
        OperatorCommand command, long invokeNs, long completeNs, CommandOutcome outcome, boolean safeToSnapshot) {}
