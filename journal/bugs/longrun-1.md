# longrun-1, longrun-2: a rolling restart failed a long verification or merge, and cost a backup its cut

**Found by** a model that ran long jobs through the manual's rolling restart, with each server down for 6 s.

**How it showed.** `verify` and `backup merge` exited 75 with "does not answer" for all three servers, although two always ran. An upload that stored less than 32 MiB meanwhile made its backup take a new cut.

**Cause.** `RemoteWork` forgot failures only when more rows were stored, and a task reports no rows. The work passes to the next server in the order of the ids, which is also the order of the restarts. So three old silences added up to a failure of all servers.

**Fix.** While one server reports that it works, the silences of the servers that have returned are forgotten. Errors stay.
The record counts those silences, up to 20 since the last stored row. Without that limit, a task that crashes each server which runs it would never fail.

**Tests.** `JobProgressTest.longTaskOutlastsRollingRestartsUnlessTheyNeverEnd` and `uploadThatStoresNoRowsKeepsItsCutThroughARollingRestart`. Both fail without the fix.

**Cost.** None. A task still begins again on the next server.

## Two more causes, found by reading

- A task kept the servers with which it began, and failed once all of them had been replaced. Now a live server takes the place of one that has left the cluster. One that is only down stays, or a task that crashes its server would crash them all.
- One error on each server, hours apart, added up to a failure. Now a failure that comes more than 5 minutes and the job's timeout after the previous one begins the count again, up to ten times, unless it is definite. So a long task that always fails near its end runs up to 15 times instead of 5.

The tests are `JobProgressTest.longTaskOutlastsTheReplacementOfAllServers` and `errorsOfALongTaskAddUpUnlessTheyAreFarApartAndEnd`.
