# caller-1: an abandoned HTTP `start` released a later stop

- **Found by** a model that tested callers that give up.
- **How it showed.** A plain `POST /v1/start` to a paused node timed out, and its client closed the connection. A later stop returned OK. Once the node resumed, that start released it, and chunks committed.
- **Cause.** The CLI and the Java client read the holds first, and name them in `observed_holds`. The HTTP route did not, and ran a request whose client had left.
- **Fix.** The node reads the holds itself. It then polls the socket, and sends the start only if the client is still connected. So each hold that it names was placed before the caller gave up, however long the node or its message is delayed afterwards. No clock is involved.
- **Rejected.** Requiring `stop_id` or `observed_holds` would break every script with a plain start. Detecting pauses would miss a delay after the request is read.
- **Cost.** Such a start takes one more round trip to the coordinators. One that is followed by a half-close, as from `nc -N`, or by a pipelined request is `retryable` unless it names its stops.
- **What remains.** As in [wire-1](../../README.md#known-issues), no node can tell that a client has given up if the network delivers its request without the close, or if it keeps the connection open. Scripts should give `stop_id`.
- **Test.** `HttpApiTest.startThatWasAbandonedAtAPausedNodeReleasesNoLaterStop`.
- **Expected to fail.** `HttpApiTest.startThatWasAbandonedWithoutACloseReleasesNoLaterStop`. Requiring one of the two fields is the only complete fix.
