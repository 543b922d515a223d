# The 16 contradictions in the documents of 0.7.0

A model that listed the promises found them. The product keeps the stronger statement where it can.

| | The stronger statement | Outcome |
|---|---|---|
| 1 | No stale row, and no false "not found" | Kept for [lost ranges](../bugs/known-12.md) and [lost disk writes](../bugs/known-10.md). The text now names its assumptions, and the README's known issues. |
| 2 | A prune never deletes the last intact backup | It now [reads the replacing files first](../bugs/known-7.md). Damage after that read is beyond any prune, so the script's comment says what it does. |
| 3 | `health` passes only if every shard serves | Kept: [known-11](../bugs/known-11.md) |
| 4 | Stops, aborts and outcomes are unconditional | Not keepable if every disk that had them is lost. The guarantees now name both commands. |
| 5 | A shard works while two replicas do | [known-29](../bugs/known-29.md). The fault model names the exception. |
| 6 | One owner for each chunk | Kept: [recovery-4](../bugs/recovery-4.md) |
| 7 | 1.8 million chunks on 400 servers | [Run](../measurements/full-size-0.8.0.md), with small chunks |
| 8 | Exit code 3 means no effect | A failed restore must keep its fence, or it would serve a part of the rows. The table says so. |
| 9 | Every retry gets the same outcome | True of equal arguments. A generated password is an argument, and two routes have no id. |
| 10 | A hold lasts until a start | Its expiry is a logged start, which the guarantees now say. |
| 11 | A deleted value is gone within a month | The README now has the exceptions of the manual. |
| 12 | A returning zone only replays | The log's retention bounds that, and the page says so. |
| 13 | Keep snapshots only after a successful start | The Javadoc's example now checks it. |
| 14 | The order of writes in Java | Both texts now have both exceptions. |
| 15 | When a schedule takes a full backup | Both texts now have all cases. |
| 16 | One full disk costs no write | True. The alert's summary was wrong. |
