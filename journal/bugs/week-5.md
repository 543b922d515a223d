# week-5: The planned maintenance of a zone fires a critical alert

**Open.** Its test is expected to fail.

**Found by** a model testing a week of operation. After `node maintenance --zone`, the zone's nodes were down for 90 s. `ShardfenceZoneDown` fired, and `ShardfenceNodeDown` for the zone's coordinator. Without a coordinator in the zone, neither fired.

**Cause.** `NodeActions` records a maintenance only for servers, so `shardfence_node_maintenance` stays 0 for coordinators. The rule then finds that all remaining nodes of the zone are down.

**Proposed fix.** Record the maintenance for coordinators too.

**Test.** `MonitoredFieldsTest.maintenanceOfAZoneIncludesItsCoordinator`.
