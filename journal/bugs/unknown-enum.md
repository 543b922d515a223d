# A command with an unknown enum value broke `audit`

**Found by** a model testing the clients, in one run without a control. A binary `begin_restore` with the stage 77 was recorded, and `audit` then exited 75.

**Cause.** Protocol Buffers keep unknown enum values, and `CommandValidator` did not check them.

**Fix.** It refuses an unknown `stage` or `event`, at no cost. A record that an earlier release has accepted stays in the audit log.

**Test.** Two cases of `RequestValidatorTest`.
