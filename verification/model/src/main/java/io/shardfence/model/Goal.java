package io.shardfence.model;

/** A state that must be reachable. A model that never commits, aborts or fails over would satisfy every property. */
enum Goal {
    INHERITED_MOVE_COMMITS(Bounds.CONCURRENT_MOVES, "InheritedMoveCommits"),
    WRITTEN_CHUNK_MOVES(Bounds.COPY_STREAM, "WrittenChunkMoves"),
    STALE_DIRECTIVE_IS_REFUSED(Bounds.DEPOSED_LEADER, "StaleDirectiveIsRefused"),
    STOP_DRAINS_MOVE(Bounds.CONCURRENT_MOVES, "StopDrainsMove"),
    START_REJECTS_STOP(Bounds.CONCURRENT_MOVES, "StartRejectsStop"),
    BACKUP_COMPLETES(Bounds.CONCURRENT_MOVES, "BackupCompletes"),
    KEPT_COPY_COMMITS(Bounds.BALANCER, "KeptCopyCommits"),
    JOB_COMMITS(Bounds.RESHARD, "JobCommits"),
    JOB_RESUMES_AFTER_STOP(Bounds.JOBS_AND_BALANCER, "JobResumesAfterStop"),
    ABORT_ENDS_JOB(Bounds.JOB_WITH_WRITE, "AbortEndsJob"),
    ABORT_DRAINS_MOVE(Bounds.DRAIN, "AbortDrainsMove"),
    RECOVERED_REPLICA_LEADS(Bounds.THREE_VOTERS, "RecoveredReplicaLeads"),
    RECOVERY_FOLLOWS_MEMBERSHIP(Bounds.REPLICA_REPLACEMENT, "RecoveryFollowsMembership"),
    OLD_DISK_RECOVERS_FROM_ONE_PEER(Bounds.REVOCATION, "OldDiskRecoversFromOnePeer"),
    OLD_DISK_RECOVERS_DURING_REPAIR(Bounds.REVOKED_VOTER_REPLACED, "OldDiskRecoversDuringRepair"),
    OLD_DISK_RECOVERS_BY_CANCELLED_TOKEN(Bounds.CANCELLED_TOKEN, "OldDiskRecoversFromOnePeer"),
    WITNESSES_REPLACE_ANSWER(Bounds.WITNESSED_RECOVERY, "WitnessesReplaceAnswer"),
    WITNESS_REPORTS_LOSS(Bounds.TWO_OLD_DISKS, "WitnessReportsLoss"),
    NEW_WITNESS_COMMITS(Bounds.WITNESS_REPLACEMENT, "NewWitnessCommits"),
    TOKEN_RESUMES_REPLICA(Bounds.SHUTDOWN_TOKEN, "TokenResumesReplica"),
    TWO_TOKENS_RESUME(Bounds.COORDINATOR_TOKENS, "TwoTokensResume"),
    REPLICA_WITHOUT_STATE_COMMITS(Bounds.LAGGING_REPLICAS, "ReplicaWithoutStateCommits"),
    LOST_DISK_IS_REBUILT(Bounds.LAGGING_REPLICAS, "LostDiskIsRebuilt"),
    LOG_ADVANCES_BESIDE_KEPT_STORES(Bounds.DAMAGED_STORES, "LogAdvancesBesideKeptStores"),
    TRUST_ARCHIVES_STORES(Bounds.TWO_WRONG_STORES, "TrustArchivesStores"),
    RETAINED_ROWS_ARE_REPLACED(Bounds.UNREAD_DAMAGE, "RetainedRowsAreReplaced"),
    REWOUND_COPY_IS_CONFIRMED(Bounds.MISSED_FILES, "RewoundCopyIsConfirmed"),
    REPLICA_IS_REBUILT(Bounds.FULL_RECIPIENT, "ReplicaIsRebuilt"),
    COPY_WITH_GAP_IS_DROPPED(Bounds.UNCOMMITTED_COPY, "CopyWithGapIsDropped"),
    REPLAY_FINDS_ROWS(Bounds.REPLAYED_FILES, "ReplayFindsRows"),
    REPLICA_IS_REPLACED(Bounds.STALE_TOPOLOGIES, "ReplicaIsReplaced"),
    PAUSED_MOVE_IS_ACKNOWLEDGED(Bounds.HELD_REPLICA_MOVE, "PausedMoveIsAcknowledged"),
    PARTIAL_MOVE_IS_ACKNOWLEDGED(Bounds.HELD_REPLICA_MOVE, "PartialMoveIsAcknowledged"),
    RETRIED_TRANSACTION_SUCCEEDS(Bounds.WATCHED_KEY, "RetriedTransactionSucceeds"),
    TRANSACTION_IS_REFUSED(Bounds.WATCHED_KEY, "TransactionIsRefused"),
    SOLE_VOTER_RECOVERS(Bounds.FOUR_WITNESSES, "SoleVoterRecovers"),
    MOVE_FOLLOWS_REPAIR(Bounds.DROPPED_ROW, "MoveFollowsRepair"),
    CHECKSUMS_OUTVOTE_MAJORITY(Bounds.FLIPPED_ROWS, "ChecksumsOutvoteMajority"),
    REPAIR_RESTORES_SPARE(Bounds.REPLACED_REPLICAS, "RepairRestoresSpare"),
    INTERRUPTED_LEARNER_IS_PROMOTED(Bounds.INTERRUPTED_TRANSFERS, "InterruptedLearnerIsPromoted"),
    LOSS_IS_RULED_OUT(Bounds.LOST_NODES_WITH_WITNESSES, "LossIsRuledOut"),
    LOSS_IS_REPORTED(Bounds.LOST_NODES_WITH_WITNESSES, "LossIsReported"),
    NEW_SHARD_FORMS(Bounds.SECOND_BOOTSTRAP, "NewShardForms"),
    RESTORED_MAJORITY_SERVES(Bounds.ALL_VOLUMES, "RestoredMajorityServes"),
    OLD_DISK_CATCHES_UP(Bounds.SERVER_VOLUMES, "OldDiskCatchesUp"),
    CRASHED_NODE_SERVES(Bounds.CRASH_IN_WINDOW, "CrashedNodeServes"),
    RESUMED_SITE_SERVES(Bounds.CRASH_IN_WINDOW, "ResumedSiteServes"),
    BACKUP_SURVIVES_FAILOVER(Bounds.BACKUP_CUT, "BackupSurvivesFailover"),
    JOBS_FINISH_AFTER_FAILOVER(Bounds.REPOSITORY_JOBS, "JobsFinishAfterFailover"),
    COPY_RESUMES_AFTER_ROLLBACK(Bounds.DONOR_ROLLBACK, "CopyResumesAfterRollback"),
    INCREMENT_FOLLOWS_ROLLBACK(Bounds.DONOR_ROLLBACK, "IncrementFollowsRollback"),
    RESUMED_RESTORE_FINISHES(Bounds.THREE_RESTORERS, "ResumedRestoreFinishes"),
    DISCARDED_RESTORE_FINISHES(Bounds.RESTORE_JOB, "DiscardedRestoreFinishes"),
    MERGED_IMPORT_COMMITS(Bounds.IMPORT_JOB, "MergedImportCommits"),
    SPLIT_ENDS_PREPARED_MOVE(Bounds.CONCURRENT_MOVES, "SplitEndsPreparedMove"),
    WRITTEN_QUARTER_MOVES(Bounds.TWO_SPLITS, "WrittenQuarterMoves"),
    SHARD_SKIPS_SPLIT(Bounds.TWO_SPLITS, "ShardSkipsSplit"),
    SNAPSHOT_PRECEDES_SPLIT(Bounds.TWO_SPLITS, "SnapshotPrecedesSplit"),
    ROLLBACK_IS_MARKED(Bounds.LOST_ENTRIES, "RollbackIsMarked"),
    INHERITED_RECEIPT_ENDS(Bounds.LOST_COMMIT, "InheritedReceiptEnds"),
    RECEIPT_OUTLIVES_LOST_COMMIT(Bounds.LOST_COMMIT, "ReceiptOutlivesLostCommit"),
    RECOVERY_COMPLETES_MOVE(Bounds.RECOVERED_COORDINATORS, "RecoveryCompletesMove"),
    RECOVERY_ABORTS_PREPARED_MOVE(Bounds.RECOVERED_COORDINATORS, "RecoveryAbortsPreparedMove"),
    MOVE_FOLLOWS_ROLLBACK(Bounds.WITNESSED_ROLLBACK, "MoveFollowsRollback"),
    STOP_IS_ACKNOWLEDGED_AFTER_GROWTH(Bounds.WITNESSED_GROWTH, "StopIsAcknowledgedAfterGrowth"),
    TORN_PAGE_IS_RESTORED_AFTER_ROTATION(Bounds.TORN_COMMITS, "TornPageIsRestoredAfterRotation"),
    LOST_TERM_IS_PASSED(Bounds.LOST_ENTRIES, "LostTermIsPassed"),
    REUSED_ID_IS_VERIFIED(Bounds.LATER_NODES, "ReusedIdIsVerified"),
    OUTDATED_SERVER_IS_INTRODUCED(Bounds.COLD_START, "OutdatedServerIsIntroduced"),
    DISCARDED_ID_IS_ADMITTED_AGAIN(Bounds.LATER_COORDINATOR, "DiscardedIdIsAdmittedAgain"),
    BOTH_BEHAVIOURS_ARE_APPLIED(Bounds.ROLLING_UPGRADE, "BothBehavioursAreApplied"),
    ROLLED_BACK_NODE_HALTS(Bounds.ROLLING_UPGRADE, "RolledBackNodeHalts"),
    LOST_VERSION_IS_PASSED(Bounds.LOST_TOPOLOGIES, "LostVersionIsPassed"),
    LATE_REPLICA_IS_REBUILT(Bounds.RESTORED_VOLUMES, "LateReplicaIsRebuilt"),
    TRUSTED_REPLICA_YIELDS(Bounds.TRUSTED_VOLUMES, "TrustedReplicaYields"),
    LATE_REPLICA_WINS(Bounds.RESTORED_VOLUMES, "LateReplicaWins");

    private final Bounds bounds;
    private final String promelaName;

    Goal(Bounds bounds, String promelaName) {
        this.bounds = bounds;
        this.promelaName = promelaName;
    }

    Search createSearch() {
        return bounds.createFailingSearch(Search.toSearchName(name()), "checked = " + promelaName, promelaName);
    }
}
