# Commands whose replies were not true

## A plain start

Two scripts each ran `stop`, then `start`. The first start released both stops, and the second exited 0.

| Option | Result |
|---|---|
| Require `--stop-id` | Safe, but breaks every script, and `init --stopped`. |
| Release only the caller's own stops | Two scripts of one user on one host still share a caller, and the initial stop has none. |
| **Release one: the caller's newest, or else the newest** | Chosen. Stops and starts count, so a hold lasts until the last start. Oldest first would also count, but then no stop spans all snapshots of the longer script, and `verify` refuses them. |

0.2.0 logged a plain start as `hold: "default"`, and never logged one with neither hold nor stop id. So that form is free for the new meaning, and
old entries replay as before. `hold-while` used the default name, so the plain start of another script would have taken its hold: it has its own name now.

## Refusals that took effect

4 of 12 stops during a token change exited 3 and took effect. The rule is now: a refusal is definite if the log holds it, or if no other attempt can apply.

| Sibling | Fix |
|---|---|
| One node's 401 or 403, with another attempt in flight or unknown | The other nodes are tried, and the result is `retryable` if any may have the command. |
| The JDK resends a POST whose connection closed; the refused resend counted as "not sent" | Only a failure of the first `connect` counts. |
| `invalid: shard 5 does not exist` is not recorded, so a delayed hedge could begin the job after `shard add` | The refusal is stored under the call's invocation. Recording it under the id was simpler, but users reuse an id after a typing error. A flag in the action keeps the effect of old entries. |
| `backup` and `hold-while` took a 401 for the release as "another start released it" | Only a recorded outcome counts. |
| `recover` succeeded on one node and was refused by the next | Exit 75, naming both. |
| `node add` exited 2 if the cluster changed but the file could not | Exit 1. |

## The audit

The leader logs a step-down before it hands over, and the handover waits for the successor's log. `recover` works without a quorum, so the node saves
the record in a file first and sends it until the coordinators have it. Sending it from the CLI would have missed HTTP callers.

## Planted bugs

`volatile-stop` cleared the holds in `HoldActions`, and `stale-leader-reply` answered from memory in `CommandHandler` and `Leader`. Both are now overrides in the
simulator. A retried stop always passes through the log, so the replay of the second counterexample asks the deposed leader for the stop's outcome instead.

## The manual's caveats

| Caveat | Verdict |
|---|---|
| Keep other writers away from a restore | Stood in for a default. [Fixed](restore-fence.md). |
| Any operator can release any hold | The accidental case is fixed. The deliberate one stays, or a dead script's hold would be permanent. |
| `--time-zone` defaults to UTC | Fixed, and over HTTP a zone alone no longer removes the windows. |
| Change a token by a rolling restart | Was unsafe. Fixed, and the CLI now finds a coordinator that accepts its token. |
| The next start deletes the bootstrap marker | Fixed: it goes when the cluster has formed. |
| `--bootstrap` at the first start only | Already safe: founders recover like any replica. |
| The `node` commands rewrite the cluster file | Fixed with a lock. It spans the command, because default ports depend on the file. |
| Use five coordinators | Already the default. |
| Two zones | No layout survives the loss of either, and refusing would block a valid deployment. `init` names the zone. |
| A hold never expires, and remains after SIGKILL | Kept: an expiry would break promise 1 for a paused script. `status` prints the release, and the nightly script runs it. |
| After `retryable` the hold may be in place | Inherent. The id is printed before the request is sent. |
| A released stop replays as `ok` | Already safe: exit 4, HTTP 409. |
| An aborted job's id only replays | Promise 5. The reply says that it is a replay. |
| An abort can be `too_late`; an aborted drain keeps its moves | Inherent, and reported. |
| A chunk can stay frozen just after the OK | Costs time only. Waiting by default would make every stop depend on every shard. |
| Snapshots of one stop are not one instant | Needs a barrier in the backup protocol, not a default. Open. |
| Keep a removed node running | Stopping it early equals its death, which is survived. |
| Copy the cluster file after a change of coordinators; `POST /v1/nodes` edits no file | Kept: a node cannot write other machines' files. A stale file gives exit 75, never a wrong answer. |
| `recover --trust-disks` can lose data | Already needs the flag, and is now audited. |
| Replace a corrupt directory on one node at a time | Safe anyway: blank replicas wait. |
| `--data-root` must be writable under systemd | Kept: the default suits unprivileged use. The failure names its cause, and no longer loses the marker. |
| The chunk count is fixed | A limit of the design. |
| `local up` ignores options on an existing directory | It says so, and changes nothing. |
| A later node is not in the certificate | Fails closed, and Shardfence's own clients accept it. |
| No revocation; data is not encrypted | Missing features, not defaults. |
| Delete the class archive after a move | Costs start time only. |
