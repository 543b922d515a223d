# clients-10: a TLS script that ended with `close_notify` ran only in part

**Found by** a model testing the clients' interfaces of 0.5.0. Of 2,000 `SET`s before a `close_notify`, 1,664 ran, although the manual said that all would.

**Cause.** The router resets such a connection, and a closed connection discarded its unparsed input.

**Fix.** A connection whose writes run as abandoned ([clients-5](clients-5.md)) parses its input to the end after the close, within the memory budget. Like any
abandoned write, each is refused if it could undo a later one, and the manual now says that.

**Test.** `RespConnectionTest.abandonedPipelineRunsToItsEndAfterTheClose`.
