# week-5: The planned maintenance of a zone fires a critical alert

**Found by** a model testing a week of operation. After `node maintenance --zone`, the zone's nodes were down for 90 s. `ShardfenceZoneDown` fired, and `ShardfenceNodeDown` for the zone's coordinator. Without a coordinator in the zone, neither fired.

**Cause.** `NodeActions` records a maintenance only for servers, so `shardfence_node_maintenance` stays 0 for coordinators. The rule then finds that all remaining nodes of the zone are down.

**Fix.** From cluster version 9, the maintenance of a zone or host marks its coordinators too. Only the alerts and the lists of nodes read that.

**Test.** `MonitoredFieldsTest.maintenanceOfAZoneIncludesItsCoordinator`.
