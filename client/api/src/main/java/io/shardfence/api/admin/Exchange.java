package io.shardfence.api.admin;

import io.shardfence.httpapi.HttpCall;
import io.shardfence.protocol.wire.Outcome;

/** How one call is encoded and its reply decoded. Attempts invoke it from several threads. */
interface Exchange<T> {
    HttpCall encodeCall(int timeoutMs);

    T decodeReply(HttpConnector.Response response);

    /** Returns an outcome that is retryable exactly if another attempt should follow {@code reply}. */
    Outcome getOutcome(T reply);

    T createFailure(Outcome outcome);

    /** Returns whether an attempt without a definite reply may have changed anything. */
    boolean changesState();

    /** Returns false if executing the request twice differs from executing it once. */
    boolean isIdempotent();
}
