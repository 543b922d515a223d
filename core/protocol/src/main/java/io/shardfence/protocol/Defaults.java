package io.shardfence.protocol;

/** The default values on which the coordinator and its clients must agree. */
public final class Defaults {
    public static final String HOLD_NAME = "default";
    public static final int MAX_CONCURRENT_MOVES = 250;
    public static final long LATENCY_BUDGET_US = 5_000;

    /** Keeps the mean size of a growing cluster's chunks between 48 and 96 MiB. */
    public static final long SPLIT_CHUNK_BYTES = 96 << 20;

    /** A replica is then about 3% of a server's rows, so whole replicas even out the disks and 30 servers share a repair. */
    public static final int SHARDS_PER_SERVER = 10;

    public static final int REPAIR_MAX_LOST_PERCENT = 10;

    /** After this much silence a server is repaired without an approval, however many have fallen silent with it. */
    public static final long MAX_REPAIR_DEFERRAL_MS = 3_600_000;

    private Defaults() {}
}
