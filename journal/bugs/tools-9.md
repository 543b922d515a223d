# tools-9: `reshard --wait` exited 3, and the job committed

**Found by** a model testing the operator's tools.

**How it showed.** The operator token was rotated while the command waited.

**Cause.** The refusal of a later query became the command's outcome.

**Fix.** Once a command has taken effect, `ChangeCommand` reports any later failure as `retryable`. That covers `drain`, `node remove` and `node replace` too.

**Test.** `TokenAccessTest.tokenThatIsRefusedAfterAJobHasBegunGivesAnUnknownOutcome`.
