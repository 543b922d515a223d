# reports-4: a time zone that only one JDK knew crashed the other coordinators

**Found by** a model checking earlier reports against 0.5.0. A coordinator on Java 17.0.18 accepted `America/Coyhaique`. Each one on 17.0.15 then exited as soon as it led, and `stop` failed.

**Cause.** Only the accepting node validated the zone, and every leader called `ZoneId.of` on it.

**Fix.** A leader that does not know the zone keeps the windows closed, and its status names the zone and the remedy. Opening them would move chunks at hours that the operator has excluded.
Storing the zone's rules in the log was rejected, because they would miss later changes of daylight saving time.

**Cost.** The balancer opens no moves under such a leader. Jobs, repairs, stops and aborts do not depend on the windows.

**Test.** `DailyScheduleTest`.
