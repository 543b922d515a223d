package io.shardfence.checker;

/** What a client asked of one key. */
public enum OperationType {
    GET,
    EXISTS,
    SET,
    SET_IF_ABSENT,
    SET_IF_PRESENT,
    DELETE,
    /** A GET after the load has ended. A violation that only it reveals is a lost write. */
    FINAL_GET,
    /** A key's row, or its absence, in a shard snapshot. The checker derives these from recorded snapshots. */
    SNAPSHOT_GET;

    public boolean isSet() {
        return this == SET || this == SET_IF_ABSENT || this == SET_IF_PRESENT;
    }

    public boolean isGet() {
        return this == GET || this == FINAL_GET || this == SNAPSHOT_GET;
    }

    boolean isWrite() {
        return isSet() || this == DELETE;
    }
}
