package io.shardfence.model;

import java.util.Locale;

/** A switch that removes one defence. It is searched within bounds in which every property holds without it. */
public enum Race implements KnownRace {
    STOP_WITHOUT_DRAIN(Bounds.BALANCER, "NoCommitAfterStop", "Stop overlooks the moves of the previous leader."),
    MEMORY_ONLY_DRAIN(
            Bounds.JOBS_AND_BALANCER, "SnapshotsAreComplete", "The drain awaits only moves opened in this term."),
    ABORT_LOST_AT_STEP_UP(
            Bounds.JOB_WITH_WRITE, "AbortIsFinal", "A new leader acknowledges and drops an abort before it is ready."),
    VOLATILE_STOP(Bounds.BALANCER, "NoCommitAfterStop", "Holds live in the leader's memory."),
    NO_TERM_FENCE(Bounds.DEPOSED_LEADER, "NoLostWrite", "Shards and commits accept an earlier term."),
    STALE_LEADER_REPLY(Bounds.BALANCER, "NoFalseOk", "A deposed leader answers a retried stop from memory."),
    ACK_BEFORE_APPLY(Bounds.BALANCER, "SnapshotsAreComplete", "The drain does not await the recipient."),
    CANCEL_OVERTAKES_START(Bounds.DEPOSED_LEADER, "NoOrphanedCopy", "Shards ignore the sequence of a directive."),
    UNFREEZE_ON_TIMEOUT(Bounds.BALANCER, "NoLostWrite", "A timer on the donor ends a freeze."),
    VOLATILE_FREEZE(Bounds.BALANCER, "SingleOwner", "A restart of the donor ends a freeze."),
    WRITE_MISSES_FINAL_BATCH(Bounds.BALANCER, "NoLostWrite", "A write checks the freeze when proposed, not applied."),
    CLEANUP_DELETES_NEW_COPY(Bounds.COPY_STREAM, "NoLostWrite", "Cleanup deletes by chunk, not by copy id."),
    RETRY_RUNS_TWICE(Bounds.BALANCER, "RetryKeepsOutcome", "A retried start runs as a new command."),
    STOP_SKIPS_JOBS(Bounds.JOBS_AND_BALANCER, "NoCommitAfterStop", "Holds cover only the balancer."),
    WALL_CLOCK_COMMIT_TIME(Bounds.COMMANDS, "CommitTimeBeforeStop", "Entries carry the leader's raw wall clock."),
    KEPT_COPY_MISSES_WRITES(Bounds.BALANCER, "NoLostWrite", "A copy without a move tracks no changes."),
    KEPT_COPY_FREES_CHUNK(Bounds.BALANCER, "NoObsoleteCopy", "A chunk with a kept copy gets a second copy."),
    RUN_CHECKS_FIRST_CHUNK(Bounds.RUNS_OF_CHUNKS, "NoObsoleteCopy", "A move of a run checks only its first chunk."),
    RESHARD_IGNORES_KEPT_COPY(
            Bounds.JOBS_AND_BALANCER, "NoObsoleteCopy", "A new reshard ends only the copies that have a move."),
    ABORT_KEEPS_COPIES(Bounds.DRAIN, "NoObsoleteCopy", "An abort ends only the copies that have a move."),
    LIST_NOT_RESENT(Bounds.STOP_LIVENESS, Specification.LIVENESS_PROPERTY, "A lost directive is not sent again."),
    OLD_DISK_VOTES(Bounds.THREE_VOTERS, "CommittedEntrySurvives", "A replica votes without recovering first."),
    VOTES_IN_RECOVERED_TERM(Bounds.THREE_VOTERS, "OneLeaderPerTerm", "A replica votes in the term that it recovered."),
    VOTES_BELOW_FLOOR(
            Bounds.THREE_VOTERS, "CommittedEntrySurvives", "A replica that lacks entries votes by its own log."),
    OLD_INCARNATION_COUNTS(
            Bounds.FIVE_VOTERS_ELECT, "OneLeaderPerTerm", "Votes of a replica's earlier incarnation still count."),
    VOTE_NAMES_NO_INCARNATION(
            Bounds.FIVE_VOTERS_COMMIT,
            "CommittedEntrySurvives",
            "A candidate counts votes that its earlier incarnation requested."),
    VOTE_OUTLIVES_INCARNATION(
            Bounds.TWO_PROCESSES, "OneLeaderPerTerm", "A vote names an incarnation that was drawn after it."),
    RECOVERY_QUORUM_TOO_SMALL(
            Bounds.FOUR_VOTERS_SHRINK, "CommittedEntrySurvives", "Recovery in a group of four awaits only two peers."),
    RECOVERY_KEEPS_MEMBERSHIP(
            Bounds.REPLICA_REPLACEMENT, "CommittedEntrySurvives", "Recovery ignores a newer membership in an answer."),
    REPORTED_COMMIT_IGNORED(
            Bounds.REMOVED_VOTER, "CommittedEntrySurvives", "Recovery ignores the commits that answers report."),
    WITNESS_PRECEDES_DATA(
            Bounds.WITNESSED_POSITIONS,
            "WitnessIsNotAhead",
            "A commit witness gets a position before a majority holds it."),
    ELECTION_SKIPS_WITNESS(
            Bounds.WITNESSED_ELECTION,
            "OneLeaderPerTerm",
            "Two of three voters elect a leader without a commit witness."),
    ONE_WITNESS_REPLACES_ANSWER(
            Bounds.WITNESSED_RECOVERY,
            "CommittedEntrySurvives",
            "One commit witness counts as an answer to a recovery."),
    WITNESS_START_IGNORED(
            Bounds.WITNESS_RESTART,
            "CommittedEntrySurvives",
            "A commit witness counts for an entry from before its start."),
    WITNESS_CHANGE_IS_NOT_JOINT(
            Bounds.WITNESS_REPLACEMENT,
            "CommittedEntrySurvives",
            "A change of the commit witnesses commits without an old one."),
    THREE_VOTERS_SKIP_WITNESS(
            Bounds.WITNESSED_MEMBERSHIP,
            "CommittedEntrySurvives",
            "Three of four voters commit without a commit witness."),
    VOTER_IS_WITNESS(Bounds.WITNESS_RESTART, "CommittedEntrySurvives", "A voter is also a commit witness."),
    SURVIVORS_SKIP_WITNESS(
            Bounds.WITNESSED_REVOCATION,
            "OneLeaderPerTerm",
            "Beside a revoked voter, the other two elect and commit without a commit witness."),
    PROOF_SKIPS_WITNESS(
            Bounds.WITNESSED_REVOCATION,
            "OneLeaderPerTerm",
            "A revocation is used without the answer of a commit witness."),
    REVOCATION_PRECEDES_ENTRIES(
            Bounds.REVOCATION,
            "CommittedEntrySurvives",
            "A follower gets a revocation's proof while it lacks entries."),
    REVOCATION_OUTLIVES_RETURN(
            Bounds.REVOKED_VOTER_RETURNS, "OneLeaderPerTerm", "The proof holds after the revoked voter has recovered."),
    TOKEN_IS_NOT_CANCELLED(
            Bounds.CANCELLED_TOKEN,
            "CommittedEntrySurvives",
            "A proof is used while its voter can still resume by its token."),
    TOKEN_IS_REUSABLE(Bounds.SHUTDOWN_TOKEN, "CommittedEntrySurvives", "A shutdown token is granted twice."),
    TOKEN_IGNORES_LATER_START(
            Bounds.SHUTDOWN_TOKEN,
            "CommittedEntrySurvives",
            "A token resumes an incarnation that a peer knows to be obsolete."),
    DISCARD_WITHOUT_OFFER(
            Bounds.REQUESTED_REBUILDS, "StateIsRecoverable", "A request for a rebuild discards the state at once."),
    EQUAL_STATE_SUFFICES(
            Bounds.REQUESTED_REBUILDS, "StateIsRecoverable", "A state is discarded for one that is not later."),
    OFFER_BEFORE_FLUSH(Bounds.REQUESTED_REBUILDS, "StateIsRecoverable", "A snapshot is offered before it is durable."),
    INGESTION_BEFORE_DISCARD(
            Bounds.LAGGING_REPLICAS, "StateIsUnmixed", "Rows are ingested before the discard is durable."),
    SNAPSHOT_REPLACES_LONGER_LOG(
            Bounds.REQUESTED_REBUILDS, "StateIsRecoverable", "A snapshot discards the entries after it."),
    BUDGET_PASSES_QUORUM(
            Bounds.LAGGING_REPLICAS, "StateIsRecoverable", "The budget releases entries that no quorum has flushed."),
    MISSING_STATE_COUNTS_AS_FLUSH(
            Bounds.LAGGING_REPLICAS, "StateIsRecoverable", "A replica without state counts as flushed."),
    SPACE_FREED_BEFORE_QUORUM(
            Bounds.FULL_DISK_REBUILDS, "StateIsRecoverable", "A full disk gives up a state that a quorum still needs."),
    REBUILD_ENDS_AT_OFFER(
            Bounds.LAGGING_REPLICAS, "StateIsRecoverable", "An emptied disk counts as caught up without a state."),
    OUTDATED_STATE_WINS(
            Bounds.DAMAGED_STORES,
            "CommittedEntrySurvives",
            "An outdated state discards its log, and keeps its token."),
    KEPT_COMMIT_IGNORED(
            Bounds.TWO_WRONG_STORES, "KeptCommitSurvives", "A node with damaged stores recovers like an empty disk."),
    KEPT_SUFFIX_IGNORED(
            Bounds.TWO_WRONG_STORES, "KeptCommitSurvives", "Only the commit index of damaged stores is a floor."),
    UNREADABLE_SUFFIX_IGNORED(
            Bounds.TWO_WRONG_STORES, "KeptCommitSurvives", "A damaged log ends with its last readable entry."),
    LAGGING_COPY_RELEASES_STORES(
            Bounds.DAMAGED_STORES, "DeletionHasCopy", "Damaged stores are deleted for a lagging copy."),
    KEPT_LOG_IS_FLOOR(Bounds.DAMAGED_STORES, "GroupResumes", "Current peers must also reach the end of a damaged log."),
    KEPT_STORES_BLOCK_LOG(
            Bounds.DAMAGED_STORES, "GroupResumes", "A node with damaged stores takes no snapshot's index."),
    TRUST_DELETES_KEPT_STORES(
            Bounds.TWO_WRONG_STORES, "DeletionHasCopy", "Damaged stores are deleted for a trusted replica."),
    ABSENT_VOTER_SKIPS_VERIFICATION(
            Bounds.UNREAD_DAMAGE, "DeletionHasCopy", "Beside a dead voter, rows are deleted for an unread source."),
    ENTRY_WAITS_FOR_FILE(Bounds.FULL_RECIPIENT, "ReplicasCatchUp", "A replica that lacks a table file stops applying."),
    REPLAY_IGNORES_STORED_ROWS(
            Bounds.REPLAYED_FILES, "ReplicasCatchUp", "A replayed batch is a gap although its file was ingested."),
    REPORT_BEFORE_INGESTION(
            Bounds.REPLAYED_FILES, "ReplicasCatchUp", "A replica reports a copy before its ingestions are durable."),
    REPORT_BEFORE_REWIND_FLUSH(
            Bounds.REPLAYED_FILES, "ReplicasCatchUp", "A replica reports a copy before its rewind is flushed."),
    REPORT_OUTLIVES_STATE(
            Bounds.TWO_LOST_DISKS, "ReplicasCatchUp", "A report counts after its replica has lost its state."),
    REPORT_OUTLIVES_REWIND(
            Bounds.REPLAYED_FILES, "ReplicasCatchUp", "A report counts for files that a rewind has replaced."),
    CONFIRMATION_WITHOUT_QUORUM(Bounds.TWO_LOST_DISKS, "ReplicasCatchUp", "One report confirms a copy."),
    GAP_IS_NOT_REWOUND(Bounds.MISSED_FILES, "ReplicasCatchUp", "The leader ignores the gaps of its members."),
    REWIND_KEEPS_ROWS(Bounds.MISSED_FILES, "RowsAreExact", "A rewind leaves the rows of the replaced files."),
    GAP_PASSES_COMMIT(Bounds.MISSED_FILES, "RowsAreExact", "A replica with a gap applies the commit."),
    GAP_STOPS_AT_CONFIRMATION(
            Bounds.UNCOMMITTED_COPY,
            "ReplicasCatchUp",
            "A replica with a gap needs a snapshot for a copy that may never commit."),
    CONFIRMED_GAP_IS_IGNORED(
            Bounds.UNCOMMITTED_COPY,
            "ReplicasCatchUp",
            "The leader keeps a confirmed copy of which a member has a gap."),
    PREPARE_WITHOUT_REPORTS(
            Bounds.UNCOMMITTED_COPY, "ReplicasCatchUp", "A copy is prepared on the reports of its confirmation."),
    PREPARED_GAP_IS_IGNORED(
            Bounds.UNCOMMITTED_COPY, "ReplicasCatchUp", "A replica with a gap in a prepared copy counts as recovered."),
    SNAPSHOT_OMITS_GAP(
            Bounds.SILENT_RECIPIENT, "RowsAreExact", "A snapshot of an incomplete copy arrives as a complete one."),
    GAP_PREVENTS_SNAPSHOT(
            Bounds.SILENT_RECIPIENT, "ReplicasCatchUp", "A replica with an unconfirmed gap offers no snapshot."),
    GAP_COUNTS_AS_FLUSH(Bounds.SILENT_RECIPIENT, "ReplicasCatchUp", "A state with a gap lets the log be discarded."),
    STALE_TARGET_APPLIES(Bounds.STALE_TOPOLOGIES, "MembersAreHosted", "A shard leader follows an outdated topology."),
    UNVERSIONED_CONVERGENCE(
            Bounds.STALE_TOPOLOGIES, "MembersAreHosted", "A replica change ends without an entry of its version."),
    STALE_CONVERGENCE_COUNTS(
            Bounds.STALE_TOPOLOGIES, "MembersAreHosted", "A report about earlier targets ends a replica change."),
    NO_ROLLBACK_FENCE(
            Bounds.LOST_ENTRIES, "RollbackIsFenced", "Shards accept a higher term that began with a shorter log."),
    REPEATED_TERM_PASSES(Bounds.LOST_ENTRIES, "RollbackIsFenced", "Shards identify a term by its number alone."),
    DECISIONS_ARE_COUNTED(
            Bounds.LOST_ENTRIES, "RollbackIsFenced", "Shards compare counts of the coordinator's entries."),
    LOST_TERM_IS_ROLLBACK(Bounds.LOST_ENTRIES, "NoFalseRollback", "A lost election counts as a lost decision."),
    VERSION_ORDERS_PLACEMENTS(
            Bounds.LOST_TOPOLOGIES, "PlacementIsKept", "A server takes any topology of a higher version."),
    LATE_FOLLOWER_RELAYS(
            Bounds.LOST_TOPOLOGIES, "LostPlacementIsNotAdopted", "A follower relays a topology that no leader has."),
    VERSION_NAMES_TOPOLOGY(
            Bounds.LOST_TOPOLOGIES, "ServerConverges", "Topologies match if their versions and placements do."),
    SURVEY_SKIPS_SILENT_REPLICA(
            Bounds.LOST_NODES,
            "OneHistoryContinues",
            "A group is forced beside a replica that is neither lost nor heard."),
    ANY_SURVIVOR_CONTINUES(
            Bounds.LOST_NODES, "SurvivingEntriesStay", "A group goes on from a survivor without the best log."),
    REMOVED_VOTER_RULES_OUT_LOSS(
            Bounds.LOST_NODES_WITH_WITNESSES, "VerdictIsTrue", "A survivor's own log proves that it was a voter."),
    ONE_WITNESS_RULES_OUT_LOSS(
            Bounds.LOST_NODES_WITH_WITNESSES, "VerdictIsTrue", "One commit witness proves that no write is lost."),
    LOST_NODES_ARE_NOT_FENCED(
            Bounds.LOST_NODES, "OneHistoryContinues", "A group is forced before the survivors refuse the lost nodes."),
    REDUCED_GROUP_RECOVERS_ALONE(
            Bounds.LOST_NODES, "OldDiskCatchesUp", "The only survivor recovers without the current topology."),
    NO_HISTORY_ID(Bounds.SECOND_BOOTSTRAP, "HistoriesStayApart", "Only the file's cluster id identifies a cluster."),
    CONNECTION_OUTLIVES_ID(
            Bounds.SECOND_BOOTSTRAP, "HistoriesStayApart", "A node that learns its history id keeps its connections."),
    RELAY_OMITS_HISTORY(Bounds.SECOND_BOOTSTRAP, "HistoriesStayApart", "A relayed message names no history id."),
    BOOTSTRAP_BESIDE_A_HISTORY(
            Bounds.SECOND_BOOTSTRAP,
            "BootstrapHidesNoRow",
            "The first leader draws an id although a node has a history."),
    BOOTSTRAP_WITHOUT_ANSWERS(
            Bounds.SECOND_BOOTSTRAP, "BootstrapHidesNoRow", "The first leader does not wait for a silent node."),
    QUORUM_ACTIVATES_SHARD(
            Bounds.SECOND_BOOTSTRAP,
            "ActiveShardHasASpare",
            "A shard becomes active before all of its replicas have recovered."),
    HISTORY_ADMITS_FOUNDED_LOG(
            Bounds.MISSING_MOUNTS, "HistoryKeepsItsLog", "A coordinator with a history follows a leader without one."),
    MEMBER_KEEPS_FOUNDED_LOG(
            Bounds.MISSING_MOUNTS,
            "HistoryKeepsItsLog",
            "A coordinator joins a history with the log of another group."),
    FOUNDER_DISCARDS_ITS_LOG(
            Bounds.MISSING_MOUNTS,
            "ExactlyFounderDisksCount",
            "A founder that has missed the history counts as an empty disk."),
    ANY_MEMBER_RESETS_ITS_LOG(
            Bounds.MISSING_MOUNTS, "ExactlyFounderDisksCount", "The disk of another founding counts in a recovery."),
    UNVERIFIED_SERVER_SERVES(
            Bounds.LATER_NODES, "LaterNodeIsSilent", "A server answers clients before it is verified."),
    RESTART_VERIFIES_ITSELF(Bounds.LATER_NODES, "LaterNodeIsSilent", "A process begins as verified."),
    LEADER_VERIFIES_ITSELF(
            Bounds.LATER_NODES,
            "DiscardedLogIsNotFollowed",
            "A coordinator leader is verified without the witness shards."),
    PEER_VERIFIES_ANY_NODE(Bounds.LATER_NODES, "LaterNodeIsSilent", "A peer verifies a node that its topology lacks."),
    ID_IDENTIFIES_NODE(
            Bounds.LATER_NODES,
            "DiscardedLogIsNotFollowed",
            "A node whose id was assigned again counts as that member."),
    UNKNOWN_NODE_REPLICATES(
            Bounds.LATER_NODES, "DiscardedLogIsNotFollowed", "A node takes Raft messages from any peer."),
    ANY_NODE_INTRODUCES(
            Bounds.LATER_NODES, "DiscardedLogIsNotFollowed", "A node that the topology lacks can introduce another."),
    NO_INTRODUCTION(Bounds.COLD_START, "ColdStartEnds", "A node admits an unknown peer only if that is verified."),
    SPONSOR_ADMITS_ANY_COORDINATOR(
            Bounds.LATER_COORDINATOR,
            "DiscardedCoordinatorIsRefused",
            "A verified or introduced coordinator is admitted even if it is discarded."),
    ONLY_LEADER_HEARS_COORDINATOR(
            Bounds.LATER_COORDINATOR,
            "DiscardedCoordinatorIsRefused",
            "A follower does not report an unmatched join id."),
    ID_IDENTIFIES_COORDINATOR(
            Bounds.LATER_COORDINATOR,
            "AddedCoordinatorIsAdmitted",
            "A discarded coordinator is recorded without its join id."),
    FOLLOWER_DISCARDS_COORDINATOR(
            Bounds.LATER_COORDINATOR,
            "AddedCoordinatorIsAdmitted",
            "A follower discards a coordinator that its own state lacks."),
    UNKNOWN_COORDINATOR_IS_REFUSED(
            Bounds.LATER_COORDINATOR, "AddedCoordinatorIsAdmitted", "Nothing admits an unknown coordinator."),
    TERM_IDENTIFIES_ENTRY(
            Bounds.RESTORED_VOLUMES, "AcknowledgedEntryIsHeld", "Logs match if their terms and indexes do."),
    SINGLE_SLOT(Bounds.TORN_COMMITS, "AcknowledgedRecordsSurvive", "A commit overwrites the slot of its predecessor."),
    START_WITHOUT_SYNC(
            Bounds.TORN_COMMITS,
            "AcknowledgedRecordsSurvive",
            "A start trusts log pages that a killed process left in the caches."),
    START_READS_PAGE_CACHE(
            Bounds.TORN_COMMITS, "AcknowledgedRecordsSurvive", "A start trusts log pages that a failed sync dropped."),
    UNSYNCED_SEGMENT_END(
            Bounds.TORN_COMMITS, "NoFalseCorruption", "A log segment is created before its predecessor is synced."),
    NO_SECOND_SYNC(
            Bounds.DAMAGED_COMMITS,
            "AcknowledgedRecordsSurvive",
            "A small group takes damage to its last commit for a torn write."),
    SYNCED_SLOT_IS_OVERWRITTEN(
            Bounds.DAMAGED_COMMITS,
            "AcknowledgedRecordsSurvive",
            "A commit overwrites the slot that proves its predecessor complete."),
    LATE_LOG_WINS_VOTE(Bounds.RESTORED_VOLUMES, "ServedEntrySurvives", "A vote compares only the ends of two logs."),
    EVICTED_BRANCH_MATCHES(
            Bounds.EVICTED_BRANCHES,
            "ServedEntrySurvives",
            "A vote assumes that a log has every branch before those that it names."),
    UNCONFIRMED_BRANCH_SERVES(
            Bounds.RESTORED_VOLUMES,
            "ServedEntrySurvives",
            "A leader serves before a quorum knows that its branch is committed."),

    PAUSE_PROVES_CUT(Bounds.BACKUP_CUT, "BackupIsOneInstant", "A cut is confirmed without a check for later writes."),
    EARLY_CONFIRMATION(Bounds.BACKUP_CUT, "BackupIsOneInstant", "A shard confirms its cut before all have cut."),
    DEPOSED_LEADER_CONFIRMS(Bounds.BACKUP_CUT, "BackupIsOneInstant", "A cut is confirmed from stale state."),
    UPLOAD_IGNORES_INDEX(Bounds.BACKUP_CUT, "BackupIsOneInstant", "A replica uploads whichever cut it has."),
    TASK_PRECEDES_COMMIT(
            Bounds.REPOSITORY_JOBS, "AbortedJobHasNoEffect", "A job publishes or deletes before its commit is logged."),
    COMMIT_IS_UNWITNESSED(
            Bounds.REPOSITORY_JOBS,
            "AbortedJobHasNoEffect",
            "A job publishes or deletes before its commit is witnessed."),
    DISCARD_WITHOUT_DECISION(
            Bounds.REPOSITORY_JOBS, "VisibleBackupIsWhole", "The backup of any job that has ended is discarded."),
    BASE_IS_NOT_RECHECKED(
            Bounds.REPOSITORY_JOBS, "VisibleBackupIsWhole", "A backup builds on a base that a prune is deleting."),
    PENDING_IS_REPLACED(
            Bounds.REPOSITORY_JOBS, "VisibleBackupIsWhole", "A delayed write replaces the assembled manifest."),
    PIN_IS_NOT_RECHECKED(
            Bounds.REPOSITORY_JOBS, "VisibleBackupIsWhole", "A restore reads a backup that a prune is deleting."),
    PRUNE_TRUSTS_ITS_PLAN(
            Bounds.REPOSITORY_JOBS,
            "VisibleBackupIsWhole",
            "A prune deletes files without listing the repository again."),
    UNCONFIRMED_BACKUP_ROWS(Bounds.INCREMENTAL_BACKUPS, "IncrementIsExact", "No second replica reads a backup's rows."),
    ONLY_OWN_DELETE_VERSIONS(
            Bounds.INCREMENTAL_BACKUPS,
            "IncrementIsExact",
            "An upload confirms only the versions of which it has delete records."),
    INCREMENT_WITHOUT_RECORDS(
            Bounds.INCREMENTAL_BACKUPS,
            "IncrementIsExact",
            "A shard that has dropped delete records uploads only its changes."),
    RECORDS_EXPIRE_BY_COUNT(
            Bounds.INCREMENTAL_BACKUPS,
            "BaseKeepsItsDeletes",
            "Failed backups make a shard drop the delete records since the base."),
    MERGE_DROPS_DELETES(
            Bounds.MERGED_LAYERS, "MergedBackupIsExact", "A merge drops deletes although older layers remain."),
    MERGE_HAS_OWN_DIRECTORY(
            Bounds.MERGED_LAYERS, "MergedBackupIsExact", "A prune deletes a merged layer that a later backup uses."),
    MERGE_COUNTS_AS_SHARED(
            Bounds.MERGED_LAYERS,
            "IntactBackupSurvives",
            "A prune deletes the inputs of a merged layer that nothing has read."),
    CURSOR_IS_A_COUNT(
            Bounds.DONOR_ROLLBACK, "CommitKeepsRows", "A donor resumes at any change count that it has reached."),
    CURSOR_OMITS_LATER_READS(
            Bounds.DONOR_ROLLBACK, "CommitKeepsRows", "A cursor names only the last change that it counts."),
    RECEIPTS_COMPARE_COUNTS(
            Bounds.DONOR_ROLLBACK, "CommitKeepsRows", "Receipts match by their freeze positions alone."),
    BASE_IS_A_VERSION(Bounds.DONOR_ROLLBACK, "IncrementIsExact", "A backup builds on a base of any history."),
    ONLY_OWNER_CHECKS_BASE(
            Bounds.DONOR_ROLLBACK,
            "IncrementIsExact",
            "A shard that has its own cut of the base uploads only changes."),
    SPLIT_KEEPS_COPIES(Bounds.TWO_SPLITS, "SplitKeepsOwners", "A copy outlives a split, with its former chunk index."),
    SPLIT_BEFORE_CLOSE(
            Bounds.TWO_SPLITS, "SplitKeepsOwners", "A split does not wait until committed moves are closed."),
    SPLIT_UNDER_HOLD(Bounds.TWO_SPLITS, "SnapshotsMatchOwners", "A hold does not bar a split."),
    SNAPSHOT_IGNORES_LAG(
            Bounds.TWO_SPLITS,
            "SnapshotsMatchOwners",
            "A shard's chunk indexes are read with the coordinator's chunk count."),
    STALE_INDEX_OPENS_MOVE(
            Bounds.TWO_SPLITS, "MoveTakesChosenPositions", "A move that was proposed before a split opens after it."),
    RECORD_FOLLOWS_ONE_HALF(
            Bounds.TWO_SPLITS,
            "RetriedWriteAppliesOnce",
            "A write record travels only with the first half of its chunk."),
    PAUSE_ALLOWS_PROMOTION(Bounds.HELD_REPLICA_MOVE, "HoldKeepsMembers", "A paused replica move promotes its learner."),
    UNLOGGED_PAUSE(Bounds.HELD_REPLICA_MOVE, "HoldKeepsMembers", "A shard reports a pause that is not in its log."),
    UNRECORDED_PROMOTION(
            Bounds.HELD_REPLICA_MOVE,
            "HoldKeepsMembers",
            "A stop's cleanup ends before the topology has the voters of a paused change."),
    MOVE_BEGINS_UNDER_HOLD(
            Bounds.HELD_REPLICA_MOVE,
            "HoldKeepsMembers",
            "A replica move that was proposed before a stop begins after it."),
    CLEANUP_IGNORES_MEMBERS(
            Bounds.HELD_REPLICA_MOVE, "HoldKeepsMembers", "A stop's cleanup does not wait for replica moves."),
    UNPAUSED_CANCELLATION(
            Bounds.CANCELLED_REPLICA_MOVE,
            "CancellationUndoesNoPromotion",
            "A replica move is cancelled before its shard has logged a pause."),
    WATCH_OMITS_UNAPPLIED_WRITES(
            Bounds.WATCHED_KEY,
            "TransactionFollowsItsRead",
            "WATCH returns a time above writes that no GET can see yet."),
    WATCH_COMPARES_ARRIVAL_TIMES(
            Bounds.WATCHED_KEY,
            "TransactionFollowsItsRead",
            "A write that waited for its confirmation counts as of its arrival."),
    WATCH_EXEMPTS_OWN_ROUTER(
            Bounds.WATCHED_KEY,
            "TransactionFollowsItsRead",
            "The earlier writes of the same router do not fail a watch."),
    WATCH_SURVIVES_FAILOVER(
            Bounds.WATCHED_KEY, "TransactionFollowsItsRead", "A new leader or owner accepts an older watch."),
    REPLAY_RUNS_WITHOUT_WATCH(
            Bounds.WATCHED_KEY, "TransactionFollowsItsRead", "EXEC runs on a connection that has no watch."),
    UNLOGGED_WATCH_FAILURE(
            Bounds.WATCHED_KEY, "NullReplyMeansNoEffect", "The leader answers a failed watch without its log."),
    DUPLICATE_REREADS_ROW(
            Bounds.WATCHED_KEY, "PreviousValueIsExact", "A retry of an applied SET GET returns the present value."),
    UNCONFIRMED_PERMIT(
            Bounds.CACHED_READS, "CachedReadIsLinearizable", "A leader grants a read permit without asking a quorum."),
    PERMIT_PRECEDES_APPLY(
            Bounds.CACHED_READS,
            "CachedReadIsLinearizable",
            "A leader grants a read permit before it has applied its log."),
    PERMIT_SERVES_TWO_READS(
            Bounds.CACHED_READS,
            "CachedReadIsLinearizable",
            "A read permit answers a read that began after its confirmation."),
    PERMIT_OUTLIVES_MOVE(Bounds.CACHED_READS, "CachedReadIsLinearizable", "No log entry revokes a read permit."),
    REVOCATION_PRECEDES_LOOKUP(
            Bounds.CACHED_READS,
            "CachedReadIsLinearizable",
            "A router thread checks its permit only before its lookup."),
    LATE_READ_FILLS_CACHE(
            Bounds.CACHED_READS,
            "CachedReadIsLinearizable",
            "A read of the store is cached although its key has changed."),
    MAP_IS_READ_BEFORE_FENCE(
            Bounds.RECOVERED_COORDINATORS,
            "RecoveredMapIsExact",
            "A recovery reads a shard that still accepts the old coordinators."),
    FIRST_CLAIM_WINS(
            Bounds.LAGGING_SURVIVORS, "LatestOwnerKeepsChunk", "A recovery ignores the map versions of the claims."),
    COMPLETED_MOVE_DATES_SHARD(
            Bounds.LAGGING_SURVIVORS,
            "LatestOwnerKeepsChunk",
            "A completed move's version counts for all chunks of its recipient."),
    ANY_PREPARED_COPY_COMMITS(
            Bounds.OUTDATED_ROWS, "ServedRowsAreLatest", "A correction commits the prepared copy of an aborted move."),
    OWNED_CHUNK_IS_CURRENT(
            Bounds.OUTDATED_ROWS, "ServedRowsAreLatest", "A correction keeps the rows of a chunk that has returned."),
    ONLY_DIGEST_BEGINS_CHECK(
            Bounds.OUTDATED_ROWS,
            "ServedRowsAreLatest",
            "A shard with the chunks of the map ignores their later arrival."),
    RECOVERY_IGNORES_DEPARTURES(Bounds.OUTDATED_CLAIMS, "ServedRowsAreLatest", "A recovery ignores the donors' hints."),
    RECOVERY_IGNORES_LOG(
            Bounds.OUTDATED_CLAIMS, "ServedRowsAreLatest", "A recovery ignores the commits in its own log."),
    FENCE_DROPS_COPIES(
            Bounds.RECOVERED_COORDINATORS, "RecoveredMapIsExact", "A recovery's fence ends the shard's copies."),
    RECOVERY_ABORTS_ALL_MOVES(
            Bounds.RECOVERED_COORDINATORS,
            "RecoveredMapIsExact",
            "A recovery aborts a move that one shard has applied."),
    TWO_LEADERS_CLEAR_MARK(
            Bounds.TRUSTED_DISKS,
            "DoubtPrecedesService",
            "The first entries of two leaders clear the mark of a trusted disk."),
    CORRECTION_ALWAYS_SPLITS(
            Bounds.CORRECTED_SPLIT, "CutoverIsNotUndone", "A correction of ownership that splits drops the receipts."),
    CORRECTION_NEVER_SPLITS(
            Bounds.CORRECTED_SPLIT,
            "OwnershipFollowsMap",
            "A correction of ownership defers a split although the map divides a chunk."),
    SOLE_REPLICA_SKIPS_CHECK(
            Bounds.SOLE_REPLICA, "OwnershipFollowsMap", "A sole replica serves directly after its start."),
    ANY_LIST_ENDS_CHECK(
            Bounds.SOLE_REPLICA,
            "OwnershipFollowsMap",
            "A directive from before a sole replica's start ends its check."),
    CHECK_PRECEDES_DECISION(
            Bounds.SOLE_REPLICA,
            "OwnershipFollowsMap",
            "The coordinators answer a check while they hold an undecided receipt of that shard."),
    CHECK_IGNORES_RECEIPTS(
            Bounds.SOLE_REPLICA,
            "RestartIsNotCorrected",
            "A restart during a cutover causes a correction of ownership."),
    CORRECTION_WAIT_TIMES_OUT(
            Bounds.DEFERRED_CORRECTION,
            "CorrectionAwaitsEvidence",
            "A correction's wait for a silent shard has a timeout."),
    EARLIER_REPORT_ENDS_WAIT(
            Bounds.DEFERRED_CORRECTION,
            "CorrectionAwaitsEvidence",
            "A report from before the coordinators' election ends a correction's wait."),
    TAKEOVER_IGNORES_LATER_REPORTS(
            Bounds.SKIPPED_LISTS, "OutdatedListIsReplaced", "A new leader decides only once which shards need a list."),
    TAKEOVER_IGNORES_SETTINGS(
            Bounds.SKIPPED_LISTS, "OutdatedListIsReplaced", "A new leader takes every empty list as current."),
    INHERITED_RECEIPT_IS_DROPPED(
            Bounds.LOST_COMMIT,
            "CutoverIsNotUndone",
            "A shard follows the abort of a leader that has lost the commit."),
    ABORT_IS_CONFIRMED_BY_ANY_LIST(
            Bounds.LOST_COMMIT, "CutoverIsNotUndone", "A list from before the abort counts as its confirmation."),
    ONLY_FIRST_LIST_KEEPS_RECEIPT(
            Bounds.LOST_COMMIT,
            "CutoverIsNotUndone",
            "A shard forgets that an earlier leadership has seen its receipt."),
    STOP_IS_NOT_WITNESSED(
            Bounds.WITNESSED_ROLLBACK, "WitnessedStopHolds", "A stop is OK before the witness shards have it."),
    LEADER_MOVES_BEFORE_WITNESSES(
            Bounds.WITNESSED_ROLLBACK,
            "WitnessedStopHolds",
            "A leader commits moves before the witness shards have accepted it."),
    GROWTH_IS_NOT_WITNESSED(
            Bounds.WITNESSED_GROWTH,
            "WitnessedStopHolds",
            "A second coordinator votes before the witness shards have its addition."),
    UNANNOUNCED_CHANGE(
            Bounds.TWO_COORDINATORS,
            "GrownGroupHasNoSoleVoter",
            "Two coordinators change their voters without an entry that both hold."),
    SOLE_VOTER_NEEDS_NO_WITNESS(
            Bounds.FOUR_WITNESSES, "GrownGroupHasNoSoleVoter", "A coordinator whose log has one voter recovers alone."),
    UNANNOUNCED_PROMOTION(
            Bounds.FOUR_WITNESSES,
            "GrownGroupHasNoSoleVoter",
            "A second coordinator votes before the servers know it."),
    UNSAVED_ANNOUNCEMENT(
            Bounds.FOUR_WITNESSES, "GrownGroupHasNoSoleVoter", "A server names a coordinator that is not on its disk."),
    NODE_VERSION_GATES_ENTRIES(
            Bounds.ROLLING_UPGRADE,
            "ReplicasAgreeAcrossBuilds",
            "A replica switches when its node learns the cluster version."),
    OLD_BUILD_IGNORES_VERSION(
            Bounds.ROLLING_UPGRADE, "ReplicasAgreeAcrossBuilds", "A build ignores a cluster version that it lacks."),
    FORMAT_RISES_AT_START(
            Bounds.ROLLING_UPGRADE,
            "RollbackPrecedesFinalization",
            "A new build raises the directory's format when it starts."),
    FORMAT_IS_NOT_RAISED(
            Bounds.ROLLING_UPGRADE,
            "OldBuildReadsOldFormats",
            "A node uses a new version without raising the directory's format."),
    CONNECTION_OUTLIVES_SWITCH(
            Bounds.ROLLING_UPGRADE,
            "OldBuildGetsOldMessages",
            "A node keeps its connections with builds that lack its version."),
    SILENT_NODE_COUNTS(Bounds.ROLLING_UPGRADE, "OnlyRolledBackNodeHalts", "A finalization ignores silent nodes."),
    DIRECTIVE_LOWERS_VERSION(
            Bounds.ROLLING_UPGRADE, "ShardVersionNeverFalls", "A shard takes the cluster version of each directive."),
    RESTARTED_PEER_WINS(
            Bounds.TRUSTED_VOLUMES,
            "ServedEntrySurvives",
            "A trusted replica yields to a peer that has committed nothing since its start."),
    UNCONFIRMED_SCAN(Bounds.DROPPED_ROW, "NoWrongRowMoves", "A copy sends the rows that one replica has read."),
    COPIES_END_DISPUTE(
            Bounds.DROPPED_ROW,
            "NoWrongRowMoves",
            "A dispute ends when rebuilds have made all replicas copies of one."),
    STAGED_ROW_IS_COMPARED(
            Bounds.STAGED_ROW, "GoodRowSurvives", "A comparison of the owned rows clears the origin of staged rows."),
    COPY_CONFIRMS_SOURCE(Bounds.DROPPED_ROW, "NoWrongRowMoves", "A replica confirms the one that it was rebuilt from."),
    CONFIRMER_READS_LATER(
            Bounds.DROPPED_ROW, "NoFalseMismatch", "The two replicas of a batch read at different log indexes."),
    UNCHECKED_REBUILD(Bounds.FLIPPED_ROWS, "NoFlippedRowSpreads", "A rebuild's source does not check its rows."),
    COPY_OUTVOTES_ORIGINAL(Bounds.DROPPED_ROW, "GoodRowSurvives", "The scrub counts a replica and its copy as two."),
    UNCOMPARED_DELETION(Bounds.REPLACED_VOTERS, "LastCopyIsKept", "A replaced voter deletes its rows at once."),
    COPIES_RELEASE_ROW(
            Bounds.REPLACED_VOTERS, "LastCopyIsKept", "It deletes them after a pass of copies of one replica."),
    UNCONFIRMED_CHANGES(
            Bounds.DIVERGENT_CHANGES, "NoWrongChangeCommits", "A donor's leader alone vouches for its changes."),
    UNVERIFIED_CURSOR(
            Bounds.DIVERGENT_CHANGES, "NoWrongChangeCommits", "A new leader trusts the changes of its predecessor."),
    RECEIPTS_WITHOUT_HASH(
            Bounds.DIVERGENT_CHANGES, "NoWrongChangeCommits", "The receipts may be of leaders with different changes."),
    COPY_COUNTS_AS_SPARE(
            Bounds.REPLACED_REPLICAS, "SpareMeansTwoRightReplicas", "A new replica is a spare before it is compared."),
    COPY_IS_COMPARED_WITH_SOURCE(
            Bounds.REPLACED_REPLICAS, "SpareMeansTwoRightReplicas", "A new replica is compared only with its source."),
    RETURNED_COPY_IS_ORIGINAL(
            Bounds.REPLACED_REPLICAS,
            "RightRowSurvives",
            "A replica that is rebuilt from its own copy is not compared."),
    PROMOTION_WITHOUT_COMPARISON(
            Bounds.REPLACED_REPLICAS, "RightRowSurvives", "An uncompared learner replaces a working voter."),
    COMPARISON_OUTLIVES_REBUILD(
            Bounds.REPLACED_REPLICAS,
            "SpareMeansTwoRightReplicas",
            "A comparison counts for rows that arrived after its step."),
    DISCARDED_PAGE_KEEPS_BASE(
            Bounds.INTERRUPTED_TRANSFERS,
            "DeletedRowStaysDeleted",
            "A store's file stays when its changes are discarded."),
    RESTART_KEEPS_BASE(
            Bounds.INTERRUPTED_TRANSFERS,
            "DeletedRowStaysDeleted",
            "A store's file outlives a restart without its changes."),
    MARKER_IS_IGNORED(
            Bounds.ALL_VOLUMES,
            "HistoryKeepsItsWrites",
            "A node that starts on a volume snapshot joins its groups at once."),
    AUTOMATIC_NEW_HISTORY(
            Bounds.CRASH_IN_WINDOW, "OnlyCommandDiscardsWrites", "Marked nodes begin a new history without a command."),
    OUTDATED_DISK_ANSWERS(
            Bounds.SERVER_VOLUMES,
            "HistoryKeepsItsWrites",
            "A disk that is known to be old answers recoveries before it has caught up."),
    REBUILDING_VOLUME_COUNTS(
            Bounds.ALL_VOLUMES,
            "EarlierWriteSurvives",
            "A volume from during a rebuild counts towards the restored majority."),
    UNVERIFIED_LEADER_RELEASES(
            Bounds.ALL_VOLUMES, "VolumeAwaitsCommand", "A leader that is not verified decides on a node's marker."),
    RESTORE_BESIDE_VERIFIED_NODE(
            Bounds.ALL_VOLUMES,
            "OneHistoryIsVerified",
            "A restore of volumes ignores a running node of the old history."),
    RELEASE_PRECEDES_CLAIM(
            Bounds.FAULTS_AFTER_RESTORE,
            "HistoryKeepsItsWrites",
            "A restored server starts its replicas before the claim of its marker is logged."),
    COORDINATOR_CLEARS_FIRST(
            Bounds.FAULTS_AFTER_RESTORE,
            "RestoreOutlastsPowerCut",
            "A restored coordinator deletes its marker before the servers have joined its history."),
    RELEASED_MARKER_STAYS(
            Bounds.ALL_VOLUMES,
            "VolumeAwaitsCommand",
            "An old disk that has rejoined its history still passes for a volume snapshot."),
    REPORT_OUTLIVES_JOB(Bounds.RESTORE_JOB, "LoadIsComplete", "A shard's report of an earlier run ends a restore."),
    DISCARD_KEEPS_PROGRESS(Bounds.RESTORE_JOB, "LoadIsComplete", "A shard counts discarded rows as loaded."),
    END_IGNORES_ABORT(Bounds.RESTORE_JOB, "AbortedLoadStays", "The end of a load applies after its abort."),
    SWITCH_DROPS_ROWS(Bounds.IMPORT_JOB, "ImportIsOneWrite", "An import's files replace the rows that exist."),
    MERGING_SEGMENT_DROPPED(Bounds.IMPORT_JOB, "ImportIsOneWrite", "A partly merged segment is loaded again."),
    SWITCH_ACROSS_CUT(Bounds.IMPORT_JOB, "IncrementHasImport", "Imported rows keep a row version from before a cut."),
    COPY_OUTLIVES_BEGIN(Bounds.IMPORT_JOB, "CopyHasImport", "A kept copy resumes after a load."),
    LOAD_BEFORE_FENCE(Bounds.THREE_RESTORERS, "NoPartialRestore", "A restore loads before every shard has its token."),
    RESUME_SKIPS_CHECK(Bounds.THREE_RESTORERS, "UserRowsAreKept", "A resumed restore skips the check for rows."),
    FORMER_RESTORER_LOADS(Bounds.THREE_RESTORERS, "RestoredRowsAreExact", "A shard serves a restore that has ended."),
    VERSION_IS_A_COUNT(
            Bounds.THREE_RESTORERS, "RestoredRowsAreExact", "A recreated cluster reuses its restore tokens."),
    UNVERSIONED_BEGIN(
            Bounds.THREE_RESTORERS, "RestoredRowsAreExact", "A delayed begin resumes a restore that has ended.");

    private final Bounds bounds;
    private final String brokenProperty;
    private final String description;

    Race(Bounds bounds, String brokenProperty, String description) {
        this.bounds = bounds;
        this.brokenProperty = brokenProperty;
        this.description = description;
    }

    public String getBrokenProperty() {
        return brokenProperty;
    }

    public String getDescription() {
        return description;
    }

    public Search createSearch() {
        // A race may break several properties. Checking only the named one shows that this one can fail.
        String selection =
                brokenProperty.equals(Specification.LIVENESS_PROPERTY) ? "" : "; checked = " + brokenProperty;
        return bounds.createFailingSearch(
                getName(), "race = " + name().toLowerCase(Locale.ROOT) + selection, brokenProperty);
    }
}
