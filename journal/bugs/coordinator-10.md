# coordinator-10: an empty `hold` released another caller's

**Found by** a model testing the coordinator.

**How it showed.** `POST /v1/start` with `"hold": ""` was a plain start.

**Cause.** Protobuf cannot tell an empty string from an absent one, and a JSON null counted as absent. Only an empty `stop_id` was refused.

**Fix.** `SelectorFields` refuses an empty or null value in every field that selects what a command acts on. The same mistake made `"key": null` export all rows, `"backup": null` restore the latest backup, and `"node": null` turn a replacement into a removal. `AdminClient.start(id, "")` throws.

**Cost.** A client that sends null for such a field must omit it instead.

**Test.** `AdminRoutesTest`, `HttpBackupTest`.
