# wire-1: a delayed RESP write undoes a later one, although its close arrives with it

**Open. Found by** a model testing the wire protocols. A client sent a `SET` or `DEL` while its link dropped packets, timed out, closed, and wrote the key through another router.
When the link healed, 20 of 20 acknowledged writes were undone. Version 0.5.0 does the same. The manual wrongly said that this case was covered.

**Why no router can fix it.** Take two histories. In one, client A sends `SET k 1` and closes, both are delayed, and A's `SET k 2` is acknowledged elsewhere. In the other,
`SET k 2` is acknowledged, and then `echo SET k 1 | nc -N` runs. The nodes read the same bytes at the same times. The write must not run in the first, and must run in the second.

Cancelling every write at the end of the input would break such scripts, and still not be enough. TCP may deliver the FIN a round trip after the retransmitted command, and until
then the command is that of a live client. RESP has no request id or time, and no challenge that a stock client answers.

**Test.** The expected failure `verification/regressions/cases/wire_1.py`.
