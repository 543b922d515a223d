package io.shardfence.model;

import static io.shardfence.model.Specification.MEMBERSHIP;
import static io.shardfence.model.Specification.PROTOCOL;
import static io.shardfence.model.Specification.PROTOCOL_LIVENESS;
import static io.shardfence.model.Specification.PROTOCOL_WITH_THREE_MOVES;
import static io.shardfence.model.Specification.REBUILD;
import static io.shardfence.model.Specification.RECOVERY_WITH_FIVE_NODES;
import static io.shardfence.model.Specification.RECOVERY_WITH_FOUR_NODES;
import static io.shardfence.model.Specification.RESTORE;
import static io.shardfence.model.Specification.ROLLBACK;
import static io.shardfence.model.Specification.TABLES;

/**
 * The finite instances that are searched. The product of all bounds is too large, so each instance raises a few.
 * The assignments override the defaults at the top of explore.pml or recovery.pml.
 */
enum Bounds {
    BALANCER(PROTOCOL, "maxWrites = 1"),
    CONCURRENT_MOVES(PROTOCOL, "chunkCount = 2; maxWrites = 0; maxDelayedDirectives = 0"),
    RUNS_OF_CHUNKS(PROTOCOL, "movesRuns = true; chunkCount = 2; maxTerm = 1; maxDelayedDirectives = 0"),
    DEPOSED_LEADER(PROTOCOL, "maxDelayedDirectives = 2; maxStops = 0; maxStarts = 0"),
    COPY_STREAM(PROTOCOL, "delaysBatches = true; maxWrites = 2; maxStops = 0; maxStarts = 0; maxDelayedDirectives = 0"),
    COMMANDS(PROTOCOL, "maxStops = 2; maxTerm = 3; hasClockSkew = true; maxWrites = 0; maxDelayedDirectives = 0"),
    RESHARD(
            PROTOCOL,
            "hasReshard = true; hasBalancer = false; chunkCount = 2; maxWrites = 0; maxDelayedDirectives = 0"),
    JOBS_AND_BALANCER(PROTOCOL, "hasReshard = true; hasDrain = true; maxWrites = 0; maxDelayedDirectives = 0"),
    JOB_WITH_WRITE(PROTOCOL, "hasReshard = true; hasBalancer = false; maxStops = 0; maxStarts = 0"),
    DRAIN(
            PROTOCOL,
            "hasDrain = true; chunkCount = 2; maxStops = 0; maxStarts = 0; maxWrites = 0; maxDelayedDirectives = 0"),
    STOP_LIVENESS(PROTOCOL_LIVENESS, "maxWrites = 0; maxStarts = 0"),
    ABORT_LIVENESS(
            PROTOCOL_LIVENESS,
            "hasDrain = true; chunkCount = 2; maxStops = 0; maxStarts = 0; maxWrites = 0; maxDelayedDirectives = 0"),
    THREE_VOTERS(RECOVERY_WITH_FOUR_NODES, "maxTerm = 3; lowersFloor = true"),
    TWO_RESTARTS(RECOVERY_WITH_FOUR_NODES, "maxRestarts = 2; maxTerm = 2"),
    FOUR_VOTERS_SHRINK(RECOVERY_WITH_FOUR_NODES, "initialVoters = 15; changesMembership = true; maxTerm = 2"),
    REPLICA_REPLACEMENT(
            RECOVERY_WITH_FOUR_NODES, "changesMembership = true; maxProposals = 2; maxTerm = 2; maxCampaigns = 1"),
    FIVE_VOTERS_ELECT(RECOVERY_WITH_FIVE_NODES, "initialVoters = 31; maxTerm = 2; maxCampaigns = 2; maxProposals = 0"),
    FIVE_VOTERS_COMMIT(RECOVERY_WITH_FIVE_NODES, "initialVoters = 31; maxTerm = 2; campaigners = 1"),
    REMOVED_VOTER(
            RECOVERY_WITH_FOUR_NODES,
            "hasRemovedVoter = true; changesMembership = true; maxProposals = 2; maxRestarts = 2; maxTerm = 2;"
                    + " maxCampaigns = 1; campaigners = 6"),
    WITNESSED_RECOVERY(Specification.COMMIT_WITNESSES_WITH_THREE_NODES, "maxTerm = 2; maxCampaigns = 1"),
    WITNESSED_ELECTION(
            Specification.COMMIT_WITNESSES_WITH_THREE_NODES, "maxTerm = 2; maxCampaigns = 2; maxProposals = 0"),
    WITNESSED_POSITIONS(
            Specification.COMMIT_WITNESSES_WITH_THREE_NODES, "maxTerm = 3; maxCampaigns = 2; keepsDisks = true"),
    WITNESS_RESTART(
            Specification.COMMIT_WITNESSES_WITH_THREE_NODES,
            "maxTerm = 2; maxCampaigns = 1; restartsWitness = true; campaigners = 1"),
    WITNESS_REPLACEMENT(
            Specification.COMMIT_WITNESSES_WITH_THREE_NODES,
            "maxTerm = 2; maxCampaigns = 1; replacesWitnesses = true; campaigners = 1"),
    WITNESSED_MEMBERSHIP(
            Specification.COMMIT_WITNESSES_WITH_FOUR_NODES,
            "maxTerm = 2; maxCampaigns = 1; changesMembership = true; campaigners = 1"),
    WITNESSED_REVOCATION(
            Specification.COMMIT_WITNESSES_WITH_FOUR_NODES,
            "maxTerm = 2; maxCampaigns = 2; maxProposals = 0; hasRevokedVoter = true; restartOrder = 20; maxRestarts = 2; campaigners = 5"),
    TWO_OLD_DISKS(
            Specification.COMMIT_WITNESSES_WITH_THREE_NODES,
            "maxTerm = 2; maxCampaigns = 1; awaitsAllAnswers = true; restartOrder = 1; maxRestarts = 2; campaigners = 1"),
    REVOCATION(RECOVERY_WITH_FOUR_NODES, "revokesVoter = true; maxTerm = 2"),
    REVOKED_VOTER_RETURNS(
            RECOVERY_WITH_FOUR_NODES,
            "revokesVoter = true; maxTerm = 2; maxRestarts = 2; maxProposals = 0; maxCampaigns = 2"),
    REVOKED_VOTER_REPLACED(
            RECOVERY_WITH_FOUR_NODES,
            "hasRevokedVoter = true; changesMembership = true; maxProposals = 2; maxTerm = 2; maxCampaigns = 1"),
    CANCELLED_TOKEN(
            RECOVERY_WITH_FOUR_NODES, "shutsDownCleanly = true; cancelsToken = true; maxTerm = 2; maxCampaigns = 1"),
    SHUTDOWN_TOKEN(RECOVERY_WITH_FOUR_NODES, "shutsDownCleanly = true; maxTerm = 2"),
    COORDINATOR_TOKENS(
            RECOVERY_WITH_FOUR_NODES,
            "shutsDownCleanly = true; tokenCount = 2; maxTerm = 2; maxCampaigns = 1; maxRestarts = 0"),
    TWO_PROCESSES(RECOVERY_WITH_FOUR_NODES, "runsCopy = true; maxTerm = 2"),
    LAGGING_REPLICAS(REBUILD, "maxDiskLosses = 2"),
    REQUESTED_REBUILDS(REBUILD, "requestsRebuilds = true"),
    FULL_DISK_REBUILDS(REBUILD, "freesSpace = true; maxDiskLosses = 1"),
    DAMAGED_STORES(Specification.REPLACEMENT, "revokesVoter = true"),
    TWO_WRONG_STORES(Specification.REPLACEMENT, "maxWrongDisks = 2; trustsDisks = true"),
    UNREAD_DAMAGE(Specification.REPLACEMENT, "damagesRows = true"),
    MISSED_FILES(TABLES, "missedFileCount = 2"),
    REPLAYED_FILES(TABLES, "fileCount = 1; missedFileCount = 1; crashCount = 1"),
    TWO_LOST_DISKS(TABLES, "fileCount = 1; missedFileCount = 2; diskLossCount = 2"),
    UNCOMMITTED_COPY(
            TABLES, "fileCount = 1; missedFileCount = 1; diskLossCount = 2; commitsAtOnce = false; mayAbort = true"),
    SILENT_RECIPIENT(TABLES, "missedFileCount = 1; silenceCount = 1; writeCount = 1; compactsLog = true"),
    FULL_RECIPIENT(TABLES, "fullReplica = 2; diskLossCount = 2; silenceCount = 1"),
    UNCOMMITTED_MISSED_FILES(TABLES, "missedFileCount = 2; commitsAtOnce = false"),
    UNCOMMITTED_REPLAYED_FILES(TABLES, "fileCount = 1; missedFileCount = 1; crashCount = 1; commitsAtOnce = false"),
    UNCOMMITTED_LOST_DISKS(TABLES, "fileCount = 1; missedFileCount = 2; diskLossCount = 2; commitsAtOnce = false"),
    UNCOMMITTED_SILENT_RECIPIENT(
            TABLES, "missedFileCount = 1; silenceCount = 1; writeCount = 1; compactsLog = true; commitsAtOnce = false"),
    UNCOMMITTED_FULL_RECIPIENT(TABLES, "fullReplica = 2; diskLossCount = 2; silenceCount = 1; commitsAtOnce = false"),
    STALE_TOPOLOGIES(MEMBERSHIP, "nodeCount = 4"),
    HELD_REPLICA_MOVE(Specification.PAUSE, "isProposalDelayed = true"),
    CANCELLED_REPLICA_MOVE(Specification.PAUSE, "cancelsMove = true"),
    WATCHED_KEY(Specification.WATCH, "maxOtherWrites = 3; maxFailovers = 2"),
    CACHED_READS(Specification.PERMITS, "maxReads = 2"),
    DROPPED_ROW(Specification.CONFIRMATION, "maxDrops = 1; maxDisputedRebuilds = 2"),
    STAGED_ROW(Specification.CONFIRMATION, "maxDrops = 1; maxDisputedRebuilds = 2; isStaged = true"),
    REPLACED_VOTERS(Specification.CONFIRMATION, "maxDrops = 1; maxRebuilds = 3; keepsFormerRow = true"),
    FLIPPED_ROWS(Specification.CONFIRMATION, "maxFlips = 2; maxRebuilds = 2"),
    DIVERGENT_CHANGES(Specification.CHANGES, "maxDrops = 1"),
    REPLACED_REPLICAS(Specification.NEW_REPLICAS, "maxLosses = 2"),
    INTERRUPTED_TRANSFERS(Specification.NEW_REPLICAS, "maxDrops = 0; maxInterruptions = 2"),
    TWO_COORDINATORS(Specification.GROWTH, "hasPeer = true"),
    FOUR_WITNESSES(Specification.GROWTH, "maxOldServerDisks = 1"),
    THREE_WITNESSES(Specification.GROWTH, "serverCount = 3; witnessCount = 2; maxOldServerDisks = 0"),
    SECOND_BOOTSTRAP(Specification.BOOTSTRAP, "maxDiskChanges = 2"),
    MISSING_MOUNTS(Specification.FOUNDING, "skip"),
    INTACT_LOG(ROLLBACK, "losesEntries = false"),
    LOST_ENTRIES(ROLLBACK, "losesEntries = true"),
    RECOVERED_COORDINATORS(Specification.COORDINATOR_RECOVERY, "maxFailovers = 1"),
    LAGGING_SURVIVORS(Specification.RECOVERED_OWNER, "maxMoves = 3"),
    OUTDATED_ROWS(Specification.OUTDATED_ROWS, "losesCoordinators = false"),
    OUTDATED_CLAIMS(Specification.OUTDATED_ROWS, "losesCoordinators = true"),
    SKIPPED_LISTS(Specification.TAKEOVER, "maxChanges = 4"),
    LOST_COMMIT(Specification.INHERITED_RECEIPTS, "maxRollbacks = 2"),
    TRUSTED_DISKS(Specification.CORRECTION, "splitsChunks = false"),
    CORRECTED_SPLIT(Specification.CORRECTION, "splitsChunks = true"),
    SOLE_REPLICA(Specification.CORRECTION, "hasSoleReplica = true"),
    DEFERRED_CORRECTION(Specification.CORRECTION, "hasSilentRecipient = true"),
    WITNESSED_ROLLBACK(Specification.WITNESSES, "grows = false"),
    WITNESSED_GROWTH(Specification.WITNESSES, "grows = true"),
    ROLLING_UPGRADE(Specification.UPGRADE, "losesFinalization = true"),
    TORN_COMMITS(Specification.SLOTS, "maxCommits = 4; maxFaults = 3"),
    DAMAGED_COMMITS(Specification.SLOTS, "syncsTwice = true"),
    LOST_TOPOLOGIES(Specification.TOPOLOGIES, "maxDecisions = 3"),
    LATER_NODES(Specification.VERIFICATION, "restoresFounders = true"),
    COLD_START(Specification.VERIFICATION, "restoresFounders = false"),
    LATER_COORDINATOR(Specification.ADMISSION, "leader = 0"),
    RESTORED_VOLUMES(Specification.BRANCHES_WITH_THREE_NODES, "earlyNodes = 1; campaigners = 5"),
    TRUSTED_VOLUMES(
            Specification.BRANCHES_WITH_THREE_NODES,
            "earlyNodes = 3; campaigners = 5; maxLostElections = 1; trustsDisks = true"),
    EVICTED_BRANCHES(Specification.BRANCHES_WITH_THREE_NODES, "earlyNodes = 3; campaigners = 5; evictsBranches = true"),
    ALL_VOLUMES(Specification.VOLUMES, "restoresAll = true"),
    FAULTS_AFTER_RESTORE(Specification.VOLUMES, "restoresAll = true; failsAfterRestore = true"),
    SERVER_VOLUMES(Specification.VOLUMES, "restoresAll = false"),
    CRASH_IN_WINDOW(Specification.VOLUMES, "maxCrashes = 1; volumeCount = 1"),
    LOST_NODES(Specification.LOST_NODES, "hasWitnesses = false"),
    LOST_NODES_WITH_WITNESSES(Specification.LOST_NODES, "hasWitnesses = true"),
    BACKUP_CUT(Specification.CUT, "maxFaults = 2"),
    REPOSITORY_JOBS(Specification.JOB, "maxFaults = 2"),
    INCREMENTAL_BACKUPS(Specification.INCREMENTS, "maxLosses = 1"),
    MERGED_LAYERS(Specification.LAYERS, "mayDamage = true"),
    DONOR_ROLLBACK(Specification.HISTORY, "rollbackCount = 1"),
    THREE_RESTORERS(RESTORE, "mayAbandon = true"),
    RESTORE_JOB(Specification.LOAD, "imports = false"),
    IMPORT_JOB(Specification.LOAD, "imports = true; maxWrites = 2; maxCuts = 2"),
    TWO_SPLITS(Specification.SPLIT, "maxMoves = 2"),

    DEEP_THREE_MOVES(PROTOCOL_WITH_THREE_MOVES, "maxTerm = 3; maxDelayedDirectives = 0"),
    DEEP_THREE_TERMS(PROTOCOL, "maxTerm = 3"),
    DEEP_CONCURRENT_MOVES(PROTOCOL, "chunkCount = 2; maxStarts = 0"),
    DEEP_RESHARD(PROTOCOL, "hasReshard = true; hasBalancer = false; chunkCount = 2; maxDelayedDirectives = 0"),
    DEEP_TWO_RESTARTS(RECOVERY_WITH_FOUR_NODES, "maxRestarts = 2; maxTerm = 3"),
    DEEP_MEMBERSHIP(
            RECOVERY_WITH_FOUR_NODES, "changesMembership = true; maxProposals = 2; maxTerm = 3; maxCampaigns = 2"),
    DEEP_REVOCATION(
            RECOVERY_WITH_FOUR_NODES,
            "revokesVoter = true; maxTerm = 2; maxRestarts = 3; maxProposals = 0; maxCampaigns = 2"),
    DEEP_TOKEN_AND_REVOCATION(
            RECOVERY_WITH_FOUR_NODES, "revokesVoter = true; shutsDownCleanly = true; maxTerm = 2; maxCampaigns = 1"),
    DEEP_LAGGING_REPLICAS(REBUILD, "maxDiskLosses = 1; maxIndex = 3; maxCrashes = 0"),
    DEEP_RESTORED_VOLUMES(Specification.BRANCHES_WITH_THREE_NODES, "earlyNodes = 0"),
    DEEP_TWO_LATE_VOLUMES(Specification.BRANCHES_WITH_FIVE_NODES, "earlyNodes = 7; campaigners = 9; maxRestarts = 0"),
    DEEP_LEARNER_AS_WITNESS(
            Specification.COMMIT_WITNESSES_WITH_FOUR_NODES,
            "maxTerm = 2; maxCampaigns = 1; maxRestarts = 0; campaigners = 8; changesMembership = true;"
                    + " learnerIsWitness = true; restartsWitness = true; replacesWitnesses = true"),
    DEEP_SPLITS(Specification.SPLIT, "maxMoves = 3"),
    DEEP_FILES(TABLES, "missedFileCount = 1; crashCount = 1"),
    DEEP_STALE_TOPOLOGIES(MEMBERSHIP, "nodeCount = 5"),
    DEEP_FIVE_VOTERS(RECOVERY_WITH_FIVE_NODES, "initialVoters = 31; maxTerm = 2; maxCampaigns = 1; lowersFloor = true");

    private final Specification specification;
    private final String assignments;

    Bounds(Specification specification, String assignments) {
        this.specification = specification;
        this.assignments = assignments;
    }

    boolean isDeep() {
        return name().startsWith("DEEP_");
    }

    /** Returns the search for a violation of any property, which must find none. */
    Search createSearch() {
        return new Search(Search.toSearchName(name()), specification, assignments, null);
    }

    Search createFailingSearch(String name, String extraAssignments, String expectedViolation) {
        return new Search(name, specification, assignments + "; " + extraAssignments, expectedViolation);
    }
}
