# ledger-2: a server was removed after an acknowledged `abort`

- **Found by** a model testing the operator's tools.
- **How it showed.** A server had moved to other ports, and its replacement got the old ones. `abort` exited 0, and the running server then left the cluster, even under a hold. `POST /v1/nodes` did the same without a move.
- **Cause.** The abort left the server `leaving` if another node had the address with which it had joined, on the assumption that it was dead. A leaving node without a job obeys no hold.
- **Fix.** An abort always keeps the server. A field of the log entry selects that, so the entries of earlier releases are applied as before.
- **Rejected.** Refusing the address of a live node in the coordinator: the server may be down only during the command.
- **Cost.** After the abort of a dead server's replacement, that server stays listed as down until `node remove`.
- **Test.** `NodeRemovalTest.abortKeepsAServerWhoseFormerAddressItsReplacementHasTaken`.
