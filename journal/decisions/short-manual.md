# What the manual leaves out

## The problem

The manual had its layout by task, but had grown to 79,000 words against an aim of 30,000. Each fix had added its case to a table, so `backup.md` had 6,000 words, and the command to restore came after 3,000 of them.
Seven pages reported runs of earlier builds.

## Options

| Option | Result |
|---|---|
| Shorten the sentences, and keep every case | Not tried again. That is how the dense tables had come about. |
| Delete the detail | It still holds, and much of it is written nowhere else. |
| Choose by reader, and move the rest | Chosen. The manual has 35,000 words by `wc -w`, of which 3,000 are the page on performance and 3,000 are table borders and other markup. |

A page keeps a fact if its reader would act differently for knowing it: the idea, the command, what to do after each exit code, and the limits that can lose data or stop the service.

| Text | Is now in |
|---|---|
| The cases and constants of a design | The section "The rules in detail" of its decision. They were moved unchanged, and describe 0.7.0 before its last fixes. |
| The models' properties and bounds, the simulator's faults, the settings of `bench`, and byte layouts | A README in that module, which the archive includes |
| Options, the fields of HTTP routes, and the full list of metrics | `--help`, `/v1/openapi.json` and `/metrics`, which cannot drift from the code |
| Runs of earlier builds | [Figures of releases](../measurements/releases.md) |

The runbooks grew instead. Many began with "Their log" or "It is rebuilt", and relied on the alert's text for their subject, so each now says first what has happened.

## The picture of the web page

It shows a local cluster of 5 servers, 50 shards and 20,000 chunks, which begin on 12 shards, with 150,000 rows and one Redis client. With `--max-concurrent-moves 6` the rebalance lasts long enough for a backup, an aborted reshard,
a stop with a step-down in it, and a throttled reshard. The command was:

```sh
chromium --headless --hide-scrollbars --window-size=1280,1400 --virtual-time-budget=900 --screenshot=web-page.png http://127.0.0.1:PORT/
```

With `--timeout` in place of the time budget, the picture showed only "Loading". The latencies in it are those of a busy shared machine, and are no measurement.
