# drain-1, drain-2: a running node that missed the replacement of the coordinators never found the new ones

**Found by** a model testing node replacements. No data was lost, and a restart with the current cluster file ended both.

| Id | Trigger | Effect |
|---|---|---|
| drain-1 | A coordinator is paused while both its peers are replaced. | It waited for a snapshot for good. It had no address to fetch the files from, because the addresses were in that snapshot. |
| drain-2 | A server is cut off while all coordinators are replaced, and no peer that it knows remains. | It stayed down until the next change of the topology. This is the rest of [operator-6](operator-6.md). |

**Cause.** A node read its cluster file only at its start.

**Fix.** It polls the file every 2 s, and takes the nodes whose ids are above all in its topology. A coordinator learns their addresses, and a server also sends heartbeats to the coordinators among them.
A restart already did both, so no message is new. Nothing else of the file takes effect before a restart.

**Not chosen.** The leader could resend its topology to silent nodes, which needs no current file. But after a restore of volumes a [later coordinator](manual-1.md) would then
push the discarded history to restored servers whose file does not list it. That was judged by reading.

**Cost.** One thread, and one read of the file every 2 s. The node still needs the current file on its host, as [the procedure](../../docs/operating/deployment.md#change-membership) asks.

**Tests.** `ClusterFileWatcherTest` and `CoordinatorLinksTest`. Only the finder's scripts ran the whole of it on real processes.
