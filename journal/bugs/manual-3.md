# manual-3: `step-down` failed during a token rotation

**Found by** a model following the manual's procedures. With the new token on one coordinator of three, two of three calls exited 75.

**Cause.** `step-down` streams its body, so that the JDK does not resend it. The JDK then discards the body of a 401. The empty body failed to decode, which counted as an unknown outcome, and that ends a call without an id.

**Fix.** A 401 without a body is a refusal of the token, so the next coordinator is tried. It costs nothing.

**Test.** `AdminClientTest.stepDownWithARefusedTokenIsTriedAtTheOtherCoordinators`.
