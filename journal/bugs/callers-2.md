# callers-2: The command line of 0.7.0 could not parse the status while a shard refused rows

**Found by** a model testing the clients. `status` and `shard list` of 0.7.0 exited 75, and `health` said that the coordinators did not answer.

**Cause.** The fix of [kernel-7](kernel-7.md) added the severity `refuses_rows`. `ProtoBinder` threw on an unknown enum name, also in a reply.

**Fix.** `severity` has only the values of 0.7.0. A problem and a shard's summary have the field `refuses_rows`, which old clients ignore. From this release on, an unknown enum name in a reply is read as the unspecified value.
The web page uses the summary's field. It had labelled such a shard "No spare replica" or "Degraded".

The only other enum value added since 0.7.0 is `RESULT_CODE_INCOMPLETE_RANGE`. A data client of 0.7.0 read it as `UNKNOWN`. A server cannot tell that client from a new one, so an operation's result now has the code `REPLICAS_DIFFER` and the field `is_incomplete_range`.
The old client fails with `UNAVAILABLE`, which is right, and names differing replicas as the cause, which is not. The reply to a scan keeps the new code: by reading, the old client retries until its timeout, and then fails with `UNAVAILABLE`.

**Tests.** `IncompleteRangesTest.everyChunkHasOneOwnerAndHealthNamesTheShard`, `JsonFormTest.replyFromNewerServerMayHaveUnknownEnumValues`, `RequestPathTest.refusalInAnIncompleteRangeHasACodeOfThePreviousRelease` and `WebPageDetailsTest.labelsAShardThatRefusesRows`.
