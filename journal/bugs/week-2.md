# week-2: The brief status reports 0 unavailable shards during an outage

**Found by** a model testing a week of operation. With 20 of 60 shards down, `GET /v1/status?brief=true` had 0 in `unavailable_shard_count`, `problem_count` and `serving_shard_count`. The manual says that such fields are omitted.

**Cause.** `StatusQueries.describeBriefStatus` leaves them unset. They have no presence in `StatusReply`, so the JSON printer writes their defaults.

**Fix.** Over HTTP the brief reply is its own message, `BriefStatusReply`, so the other fields are absent, also the lists such as `down_nodes`. Making them `optional` was rejected: beside a leader of 0.7.0, a true zero of the full status would have become null.
The Java client's `getBriefStatus` keeps its type, and its Javadoc names the fields that it fills.

**Test.** `AdminRoutesTest.briefStatusOmitsTheFieldsThatItDoesNotCompute`. `MonitoredFieldsTest.briefStatusOmitsACountOrHasItsTrueValue` checks that the coordinator fills exactly that message's fields.
