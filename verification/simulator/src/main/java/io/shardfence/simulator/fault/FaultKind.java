package io.shardfence.simulator.fault;

import java.util.List;
import java.util.stream.Stream;

/** The faults, each with its base weight. Each is also a probe. */
public enum FaultKind {
    CRASH(6),
    POWER_LOSS(3),
    /** Every node of the target's role, or every node. */
    MASS_POWER_LOSS(1),
    PAUSE(4),
    /** Hands over every group, and then exits. */
    PLANNED_RESTART(2),
    /** Overrides the recovery check, which is safe while no disk is wrong. */
    TRUST_DISKS(1),
    STEP_DOWN(5),
    CLOCK_STEP(2),
    /** Only from the nodes of its own role, with connection resets, so that a deposed leader still reaches the rest. */
    PEER_PARTITION(5),
    PARTITION(3),
    ONE_WAY_PARTITION(3),
    /** From the nodes of the other role, in one or both directions. */
    ROLE_PARTITION(3),
    SLOW_LINKS(2),
    LOSSY_NETWORK(2),
    CONNECTION_RESETS(2),
    /** Drops the messages of one type, such as replies to clients. */
    MESSAGE_TYPE_LOSS(3),
    /** Holds the target's messages of one type, and delivers them late and in any order. */
    MESSAGE_TYPE_DELAY(4),

    /** Removes a row from copy batches, as a defect would. The copy's checksum must reveal it. */
    COPY_DAMAGE(1),
    /** Changes a byte of pieces of table files, as a corrupt source would. */
    PIECE_DAMAGE(1),
    /** Damages the target's exports, also before any checksum is taken. */
    EXPORT_DAMAGE(2),
    /** Damages the target's received files between their verification and their ingestion. */
    INGESTION_DAMAGE(2),
    /** Keeps new topologies from the target, so that it acts on an old one. */
    TOPOLOGY_LOSS(3),
    DISK_STALL(3),
    /** The disk holds uncached reads, and goes on syncing. */
    READ_STALL(1),
    /** Damages the blocks of one replica, which must be rebuilt while its node runs on. */
    BLOCK_DAMAGE(2),
    /** The target's memory flips a bit of some rows as they are read, under valid block checksums. */
    ROW_DAMAGE(2),
    DISK_CONGESTION(1),
    NO_SPACE_FOR_TABLE_FILES(2),
    WRITE_STALL(1),
    FULL_DISK(1),
    CORRUPT_DISK(1),
    /** Loses, tears or corrupts the table files outside the store, in a crash. */
    TABLE_FILE_DAMAGE(2),
    OLD_DISK(4),
    EMPTY_DISK(2),
    /** The node restarts with empty stores, and keeps the corrupt ones. */
    CORRUPT_STORES(1),
    /** Damages a file that all replicas share, so that the server replaces its stores while it runs. */
    SHARED_FILE_DAMAGE(1);

    private static final int SEEDS_PER_BLOCK = 1_000;

    private final int weight;

    FaultKind(int weight) {
        this.weight = weight;
    }

    /** Seeds 1 to 500 of each thousand draw no fault that replaces stores, so that they keep their sequences of faults. */
    public static List<FaultKind> listKinds(long seed) {
        boolean replacesStores = Math.floorMod(seed - 1, SEEDS_PER_BLOCK) >= SEEDS_PER_BLOCK / 2;
        return Stream.of(values())
                .filter(kind -> replacesStores || (kind != CORRUPT_STORES && kind != SHARED_FILE_DAMAGE))
                .toList();
    }

    int getWeight() {
        return weight;
    }
}
