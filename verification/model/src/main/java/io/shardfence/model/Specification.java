package io.shardfence.model;

import java.util.List;

/** A Promela file with its compile-time constants. Each is compiled once and serves many searches. */
enum Specification {
    PROTOCOL("explore.pml", "MOVES 2"),
    PROTOCOL_WITH_THREE_MOVES("explore.pml", "MOVES 3"),
    PROTOCOL_LIVENESS("explore.pml", "LIVENESS"),
    RECOVERY_WITH_FOUR_NODES("recovery.pml", "NODES 4"),
    RECOVERY_WITH_FIVE_NODES("recovery.pml", "NODES 5"),
    COMMIT_WITNESSES_WITH_THREE_NODES("commit_witnesses.pml", "NODES 3"),
    COMMIT_WITNESSES_WITH_FOUR_NODES("commit_witnesses.pml", "NODES 4"),
    LOST_NODES("lost_nodes.pml", "MAX_LENGTH 4"),
    CORRECTION("correction.pml", "MAX_TERM 4"),
    REBUILD("rebuild.pml", "REPLICAS 3"),
    REPLACEMENT("replacement.pml", "REPLICAS 3"),
    TABLES("tables.pml", "FILES 2"),
    MEMBERSHIP("membership.pml", "VERSIONS 5"),
    PAUSE("pause.pml", "VOTERS 5"),
    WATCH("watch.pml", "ATTEMPTS 3"),
    PERMITS("permits.pml", "WRITES 3"),
    CONFIRMATION("confirmation.pml", "REPLICAS 3"),
    CHANGES("changes.pml", "REPLICAS 3"),
    NEW_REPLICAS("new_replicas.pml", "NODES 4"),
    GROWTH("growth.pml", "SERVERS 4"),
    BOOTSTRAP("bootstrap.pml", "NODES 4"),
    FOUNDING("founding.pml", "COORDINATORS 3"),
    ROLLBACK("rollback.pml", "DECISIONS 4"),
    WITNESSES("witnesses.pml", "WITNESSES 3"),
    INHERITED_RECEIPTS("inherited_receipts.pml", "LEADERSHIPS 4"),
    TAKEOVER("takeover.pml", "LEADERSHIPS 3"),
    COORDINATOR_RECOVERY("coordinator_recovery.pml", "SHARDS 2"),
    RECOVERED_OWNER("recovered_owner.pml", "SHARDS 3"),
    OUTDATED_ROWS("outdated_rows.pml", "SHARDS 3"),
    TOPOLOGIES("topologies.pml", "MAX_VERSION 6"),
    VERIFICATION("verification.pml", "NODES 5"),
    ADMISSION("admission.pml", "COORDINATORS 3"),
    BRANCHES_WITH_THREE_NODES("branches.pml", "NODES 3"),
    BRANCHES_WITH_FIVE_NODES("branches.pml", "NODES 5"),
    UPGRADE("upgrade.pml", "MAX_ENTRIES 3"),
    VOLUMES("volumes.pml", "NODE_COUNT 4"),
    SLOTS("slots.pml", "SEGMENTS 2"),
    CUT("cut.pml", "ATTEMPTS 2"),
    JOB("job.pml", "BACKUPS 3"),
    INCREMENTS("increments.pml", "MAX_VERSION 4"),
    LAYERS("layers.pml", "BACKUPS 5"),
    HISTORY("history.pml", "MAX_INDEX 5"),
    LOAD("load.pml", "SEGMENTS 2"),
    SPLIT("split.pml", "MOVES 3"),
    RESTORE("restore.pml", "RESTORERS 3");

    /** The name of the LTL formula in explore.pml. */
    static final String LIVENESS_PROPERTY = "CommandsAreAnswered";

    private final String file;
    private final String definition;

    Specification(String file, String definition) {
        this.file = file;
        this.definition = definition;
    }

    String getIncludeText() {
        return "#define " + definition + "\n#include \"" + file + "\"\n";
    }

    /** Safety searches are breadth-first, so that counterexamples are the shortest. Liveness needs depth-first. */
    List<String> getCompilerOptions() {
        return this == PROTOCOL_LIVENESS ? List.of("-O0", "-DNFAIR=9") : List.of("-O1", "-DSAFETY", "-DBFS");
    }

    /** For liveness: search for acceptance cycles under weak fairness. */
    List<String> getVerifierOptions() {
        return this == PROTOCOL_LIVENESS ? List.of("-a", "-f") : List.of();
    }
}
