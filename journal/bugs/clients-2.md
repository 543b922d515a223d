# clients-2: requests with an `Expect` header filled the heap

**Found by** a model testing the clients' interfaces of 0.5.0. Connections without a token pipelined `GET /health` with `Expect: x`, and never read.
The node grew by 3 GiB, and writes through it stalled for 26 s or more.

**Cause.** Netty's aggregator wrote each 417 itself, so the request never counted toward the limit of 128, and the response was in no account. Its
`100 Continue` could also overtake the response to an earlier request.

**Fix.** Only `HttpConnection` writes, in order, with the aggregator of [clients-9](clients-9.md). A refused expectation is the last request of its
connection, because the client may or may not send the body.

**Cost.** The connection closes after a 417, and after a refused request with `Expect: 100-continue`.

**Tests.** `HttpInputTest.unsupportedExpectationGetsOneResponseHoweverManyFollow` and `continueFollowsTheResponsesToEarlierRequests`.
