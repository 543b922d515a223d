# clients-1: blank lines before `AUTH` exhausted the memory budget until a restart

**Found by** a model testing the clients' interfaces of 0.5.0. After one connection had sent 40 MiB of line feeds, larger commands and the reads of Java
clients hung on that server, while `health` exited 0.

**Cause.** The parser reserved memory for each inline line, and only a reply released it. A blank line has no reply, so the reservations added up, and
overflowed an `int`. Inline commands also ignored the limits before `AUTH`.

**Fix.** A blank line releases its reservation at once, so the counter never exceeds one command. Before `AUTH` an inline command has 16 arguments and
4 KiB, as an array has, the connection buffers 16 KiB of input, and it parses nothing while a reply is unsent.

The report also proposed that a closed account gives up its overdraft. That was left out: its bytes are still held until its operations end, so a series
of closed connections could each take an overdraft.

**Cost.** None that a client within the documented limits can see.

**Tests.** `RespConnectionTest.blankLinesHoldNoMemory` and `inlineCommandBeforeAuthHasTheLimitsOfAnArray`, and
`RespFuzzTest.repeatedInputBeforeAuthStaysWithinAFixedAmountOfMemory`, with 300 seeds.
