package io.shardfence.protocol.env;

import org.jspecify.annotations.Nullable;

/** Reads from a map whose keys are in unsigned lexicographic order. */
public interface StoreReader {
    byte @Nullable [] get(byte[] key);

    /**
     * Visits the keys from {@code start} (inclusive) to {@code end} (exclusive) in order. The visitor must not write to
     * the store.
     */
    void scan(byte[] start, byte[] end, Visitor visitor);

    /** Receives the entries of a scan, and may keep the arrays. */
    interface Visitor {
        /** Returns false to end the scan. */
        boolean visit(byte[] key, byte[] value);
    }
}
