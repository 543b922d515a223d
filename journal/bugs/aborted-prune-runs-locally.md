# A repeated prune ran an aborted job in its own process

`backup prune --id ID` worked locally if the coordinators did not answer within 5 s. So a script that repeated the command during an outage deleted backups and exited 0, although an abort had ended or barred that id.
This was seen on real processes: `abort ID`, `local down`, and then the prune.

Now `verify` and `prune` with `--id` retry the coordinators for `--timeout`, and exit 75. Without `--id`, or with `--local`, they still need no cluster.

Test: `PruneFallbackTest`.
