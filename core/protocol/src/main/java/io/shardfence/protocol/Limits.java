package io.shardfence.protocol;

/** The size limits that several modules enforce. */
public final class Limits {
    public static final int MAX_KEY_BYTES = 1 << 10;
    public static final int MAX_VALUE_BYTES = 1 << 20;
    /** The steps of a transaction that is logged, and separately its watches. */
    public static final int MAX_STEP_COUNT = 1_024;
    /** The steps and watches of any transaction that is decoded. It exceeds the keys that fit into one {@code getAll}. */
    public static final int MAX_DECODED_STEP_COUNT = 650_000;
    /** The rows whose values every replica reads before it applies one transaction. */
    public static final int MAX_READ_VALUE_COUNT = 64;
    /** Of a RESP command's arguments, of the keys and values that a transaction writes, and of the values that a read transaction returns. */
    public static final int MAX_PAYLOAD_BYTES = 4 << 20;
    /** Of an encoded transaction: its payload, 1 MiB of watched keys, and their framing. */
    public static final int MAX_TRANSACTION_BYTES = MAX_PAYLOAD_BYTES + (2 << 20);
    /** A batch of operations ends with the one that takes their keys and values past this size. */
    public static final int MAX_BATCH_BYTES = 256 << 10;
    /** A batch that ends with the largest transaction, and the framing of its operations and confirmations. */
    public static final int MAX_CLIENT_FRAME_BYTES = MAX_BATCH_BYTES + MAX_TRANSACTION_BYTES + (768 << 10);

    public static final int ROW_MARKER_BYTES = 12;
    public static final int MAX_MESSAGE_BYTES = 64 << 20;
    public static final int MAX_BATCH_OPERATIONS = 1_024;
    /** The part of a table file that one message carries. */
    public static final int MAX_PIECE_BYTES = 256 << 10;

    public static final int MAX_CHUNK_COUNT = 1 << 26;
    public static final long MIN_SPLIT_CHUNK_BYTES = 1 << 20;
    public static final int MAX_SHARD_COUNT = 1 << 14;
    public static final int MAX_COORDINATOR_COUNT = 9;
    public static final int MAX_CONCURRENT_MOVES = 100_000;

    public static final long MIN_LATENCY_BUDGET_US = 100;
    public static final long MAX_LATENCY_BUDGET_US = 60_000_000;

    /** How long a backup's cut may ask a shard to pause its writes, if the operator says so. */
    public static final int MAX_CUT_PAUSE_MS = 4_000;

    /** How far a job raises that pause by itself. A router fails a RESP write that has waited for 1.8 s. */
    public static final int MAX_RAISED_CUT_PAUSE_MS = 1_500;

    public static final long MIN_BACKUP_INTERVAL_MS = 1_000;
    public static final long MAX_BACKUP_INTERVAL_MS = 366 * 86_400_000L;

    /** A smaller copy is faster in the log than as table files. */
    public static final int MIN_TABLE_COPY_BYTES = 1 << 20;

    public static final int MIN_RATE_LIMITED_TABLE_COPY_BYTES = 32 << 10;

    /** The branches that a replica remembers. Each start of a replica beside an absent member causes about one. */
    public static final int MAX_BRANCH_COUNT = 64;

    private Limits() {}
}
