# page-3: A restarted coordinator called healthy servers down

**Found by** a model that tested the web page.

**How it showed.** For a second after two coordinators restarted, `status` listed every server as down and every shard as unavailable.

**Cause.** A process that had not yet received a heartbeat took that for a failure. By reading, the same gap let a job pass its capacity check against disks that had not reported.

**Fix.** In a process's first 2 s, which is the age at which a heartbeat expires, the requests that depend on reports wait until every node and shard has reported. Stops, aborts, starts and the brief status never wait.

**Cost.** With a node that is really down, those requests take up to 2 s longer just after a coordinator's start.

**Test.** `CoordinatorFaultsTest.restartedCoordinatorsDoNotCallAServingShardUnavailable`.
