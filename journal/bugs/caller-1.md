# caller-1: a start released a stop that its caller did not mean

- **Found by** a model that tested callers that give up, and again by a model that reviewed the known issues.
- **How it showed.** A plain `POST /v1/start` to a paused node timed out. A later stop returned OK. Once the node resumed, that start released it, and chunks committed.
  And a plain `start` of a caller without a hold released the newest stop of another caller, with exit 0. Its retry without `--id` released a second one.
- **Cause.** A start did not have to say which stop it ends, so the coordinator guessed.
- **First fix (0.6.1).** The node read the holds itself, polled the socket, and sent the start only if the client was still connected. It could not see a close that the network had
  not delivered, or a client that gave up and kept its connection. It cost a round trip, and refused `nc -N` and pipelined requests.
- **Fix.** `POST /v1/start` is `invalid` without `stop_id` or `observed_holds`, and the socket poll is gone. A plain `start` reads the holds, and the coordinator releases one of those:
  the caller's only default hold, or else that of `--stopped` if it is the only one. Anything else is `rejected` with the list of holds.
- **Why the coordinator selects, and not the CLI.** The caller is the user and the address that the node sees, which the CLI does not know. And a retry with the same `--id` must replay the
  outcome, although the hold that it would select has gone. `only_own` and `observed_holds` are therefore not arguments for `id_conflict`.
- **Rejected.** Requiring `--stop-id` in the CLI too would break the two-line script that most users have, although it is unambiguous. Detecting pauses would miss a delay after the request is read.
- **Old logs.** An entry without `rejects_ambiguous_start` still releases the newest hold, so that a replica that applies it after an upgrade gets the same result.
- **What remains.** Scripts that share an account and a host are one caller. A plain `start` that is repeated without `--id` releases that caller's next stop. Scripts should give `--stop-id`.
- **Tests.** `HttpApiTest.startThatWasAbandonedWithoutACloseReleasesNoLaterStop`, `OperatorCommandsTest.plainStartReleasesOnlyTheOnlyStopOfItsCaller` and the plain starts of `HoldActionsTest`.
