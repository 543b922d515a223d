# The start-up time of the CLI

## Problem

A stop takes the cluster milliseconds, so `shardfence stop` is almost all JVM start-up. The target is 300 ms from start
to exit. The first version needed 1.4 s of CPU.

All figures are means from `hyperfine`, 10 to 20 runs, against a local cluster on a 32-core AMD EPYC with JDK 17.0.15.
Other work kept the machine busy, so each table gives the load average, and rows compare only within a table. CPU is
user plus system time.

## What the time was

`-Xlog:class+load` showed 2,313 classes. Of 950 ms at load 73, with a class archive: about 170 ms for the JVM, 140 ms to
open jars, 200 ms in picocli, 110 ms for YAML and for linking string concatenations, 200 ms for protobuf descriptors and
JSON, and 50 ms for HTTP.

## Options

| `stop --json` | Wall, load 64 | CPU | Wall, load 57, after the code changes | CPU |
|---|---|---|---|---|
| The JDK's default class archive | 1,517 ms | 1,436 ms | 1,060 ms | 1,387 ms |
| Our own class archive | 1,021 ms | 876 ms | 627 ms | 925 ms |
| And without Bouncy Castle on the class path | 903 ms | 763 ms | 462 ms | 808 ms |

The code changes were made together, and not measured one by one. They save wall time, not CPU:

- Protobuf and Jackson initialize on a second thread while picocli parses.
- `-XDstringConcat=inline`. Before it, about 40 method handle classes were generated at run time; afterwards only 14
  classes of any kind came from outside the archive.
- Subcommands are listed by class name, and picocli skips its date and SQL converters.

Bouncy Castle is used only to create credentials. But the JDK opens every jar when it looks for URL handlers, and those
three jars are signed, so their manifests list every class.

| `stop`, final code | Wall, load 39 | CPU | |
|---|---|---|---|
| As shipped | 347 ms | 717 ms | 300 ms (271 to 339) at load 20, through the checkout's launcher |
| Pinned to 2 cores | 361 ms | 496 ms | |
| The JDK's default class archive | 648 ms | 1,136 ms | |
| Bytecode verification off | 348 ms | 674 ms | No gain, although picocli's Java 5 classes use the old verifier. |
| G1, for its archived heap objects | 419 ms | 687 ms | No gain over the serial collector. |

What remains on the critical path is the JVM (about 110 ms at load 39) and protobuf's descriptors (about 150 ms). A
hand-written fast path for `stop` would avoid the second, at the price of a second encoder for the most important
command. It was not built.

## What failed

- A class path of only the few jars that `stop` needs failed at once with a missing class, which no test on the Maven
  class path would have caught. Only Bouncy Castle is left out now.
- JDK 17.0.15 crashed in `adjust_lambda_proxy_class_dictionary` while it archived a lambda that implements a picocli
  interface. The launcher hid the failure and ran slowly. Now it reports it, and `scripts/test-package` fails without an
  archive.

## Training

The archive needs a list of classes. A checked-in list would go stale, and a stub server would miss the nodes' classes.
`StartupTraining` runs a real coordinator, a real server and the commands in one JVM. With the dump this took about 12 s
at load 64, once for each build, so `stop` and `abort` never do it, and `SHARDFENCE_SKIP_ARCHIVE` turns it off.

## TLS and large cluster files

With TLS a stop took 640 ms instead of 292, and a file of 1,000 servers added 150 ms. The class load log showed why: 1,000 TLS classes
were not in the archive, `HttpsURLConnection` built the JDK's default context although we never use it, and YAML and TLS waited for protobuf.

| `stop`, mean of 6, load 30 | Plain | Large file | TLS | Both |
|---|---|---|---|---|
| Before | 346 ms | 510 ms | 726 ms | 875 ms |
| After | 339 ms | 380 ms | 418 ms | 465 ms |

- The file loads on its own thread from the start of `main`. That alone is the gain in the second column. A cache of the parsed file
  would save the remaining 40 to 130 ms, at the price of a second format and its invalidation; it was not built.
- Three changes share the gain in the third column, and were not timed apart: training over TLS, an empty default trust store, and three
  threads that run the slow parts of a handshake on throwaway keys.
- Bouncy Castle is now on the class path of `init` only.
- Opening the jars and creating the TLS context on two more threads came later. Their gain, expected at 50 ms, was lost in the noise of a busier machine.

JVM options gained nothing clear. Against 321 ms: no archive relocation 327; and with that, G1 354, a small heap 346, huge pages 354, two
compiler threads 304, no verification 315.

## `history`

185,000 changes took 4.7 s and 7.2 s of user CPU. A page of 10,000 outlasts the 40 ms hedging delay, so it was requested and decoded more than
once. Pages of 2,000, printed while the next is read, gave 4.0 s and 4.6 s. Indexing the fields by name gave 3.5 s. The largest remaining
part is protobuf's reflection.
