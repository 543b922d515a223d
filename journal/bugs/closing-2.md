# closing-2: an outdated cluster file hid a restore of volumes from `export`

- **Found by** a model testing the fix of [outlive-1](outlive-1.md). The file named only a replaced coordinator. `export` warned, and exited 0 with 513 of 30,001 rows.
- **Cause.** The check got the current topology from a server, but its client did not adopt that, and so found no coordinator for the audit log.
- **Fix.** The client adopts a newer topology from any reply.
- **Cost.** None.
- **Test.** `StaleClusterFileExportTest`.
