package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * One thread's reusable arrays for the files that wait for their upload. The garbage collector never copies arrays of this
 * size, whereas copying the blobs paused a server for 12 to 25 ms. See journal/decisions/backup-repository.md.
 */
final class SlabPool {
    /** With its header, an array fills whole regions of the heap. */
    static final int SLAB_BYTES = (4 << 20) - 64;

    private final Queue<byte[]> freeSlabs = new ArrayDeque<>();
    private List<byte[]> usedSlabs = new ArrayList<>();
    private int offset;

    /** Returns a copy that is valid until its slab is released, or {@code blob} itself if it exceeds a slab. */
    ByteString copyBlob(ByteString blob) {
        if (blob.size() > SLAB_BYTES) {
            return blob;
        } else if (usedSlabs.isEmpty() || offset + blob.size() > SLAB_BYTES) {
            usedSlabs.add(freeSlabs.isEmpty() ? new byte[SLAB_BYTES] : freeSlabs.remove());
            offset = 0;
        }
        byte[] slab = usedSlabs.get(usedSlabs.size() - 1);
        blob.copyTo(slab, offset);
        offset += blob.size();
        return UnsafeByteOperations.unsafeWrap(slab, offset - blob.size(), blob.size());
    }

    /** Returns the task that releases the slabs of the copies since the previous call. */
    Runnable sealSlabs() {
        List<byte[]> sealedSlabs = usedSlabs;
        usedSlabs = new ArrayList<>();
        return () -> freeSlabs.addAll(sealedSlabs);
    }
}
