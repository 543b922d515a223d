# socket-4: many holds with long ids made an HTTP start `invalid`

- **Found by** a model testing the clients of 0.6.1. Beside 700 holds with ids of 124 CJK characters, a start of another hold exceeded the 256 KiB of a command.
- **Cause.** The fix of [caller-1](caller-1.md) named every hold in `observed_holds`.
- **Fix.** The node names only the holds that the start can release, with the code that the Java client already had.
- **What remains.** The ids of the holds of one name must fit into a command. Beyond that the error names the limit, and a start by `stop_id` works.
- **Test.** `ObservedHoldsTest` covers the shared function. The route itself was checked only with the finder's script.
