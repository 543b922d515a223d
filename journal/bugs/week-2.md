# week-2: The brief status reports 0 unavailable shards during an outage

**Open.** Its test is expected to fail.

**Found by** a model testing a week of operation. With 20 of 60 shards down, `GET /v1/status?brief=true` had 0 in `unavailable_shard_count`, `problem_count` and `serving_shard_count`. The manual says that such fields are omitted.

**Cause.** `StatusQueries.describeBriefStatus` leaves them unset. They have no presence in `StatusReply`, so the JSON printer writes their defaults.

**Proposed fix.** Give the brief reply its own message, or make these fields `optional`, and list its fields in the manual.

**Test.** `MonitoredFieldsTest.briefStatusOmitsACountOrHasItsTrueValue`.
