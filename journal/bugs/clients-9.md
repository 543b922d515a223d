# clients-9: unfinished chunked requests ended a node

**Found by** a model testing the clients' interfaces of 0.5.0. About 135 connections without a token each sent 1,000 chunks of one byte with
extensions of 8,000 bytes. The server exited after 23 s with an `OutOfMemoryError` in direct memory.

**Cause.** Netty's `HttpObjectAggregator` keeps each chunk as a slice of its read buffer, and the listener counted only the slice. The token was
checked after the whole body.

**Fix.** `RequestAggregator` no longer builds on Netty's. It routes and authorizes by the head, drops the headers, discards the body of a refused
request, and copies an admitted one into an array whose capacity counts.

The same mistake was in three more places:

| Retained, and not counted | Now |
|---|---|
| The decoder's incomplete head: 8,000 short headers take about 800 kB, on each of 1,024 connections | `RequestDecoder` counts 32 bytes for each byte, and its own buffer. A trickle is no progress, so such connections are closed first. |
| The heads of up to 128 pipelined requests | Only the target is kept, and it counts. |
| The read buffers of a Java client (`ClientInput`) | Their capacity counts, and one that is mostly empty is copied. |

`HttpServerCodec` is final and hides its decoder's buffer, so the pipeline has a separate decoder and encoder, and the connection omits the body for `HEAD`.
A limit on the number of headers would have been shorter, but the manual promises 16 KiB of any headers.

**Cost.** One more copy of each body. A refusal can arrive while the client still sends its body.

**Tests.** `HttpInputTest`, with 1,000 seeds of generated input against an allocator that measures the retained buffers, and `ClientInputMemoryTest`.
