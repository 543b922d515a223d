package io.shardfence.raft.snapshot;

import io.shardfence.protocol.env.BulkVisitor;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.StorageFormat;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads a group's whole state once, before another replica discards its own for it. Damage here makes this replica
 * unusable too, so both keep their rows. See journal/decisions/damaged-replicas.md.
 */
final class SourceVerifier {
    private static final int PAGE_BYTES = 64 << 20;
    private static final int MAX_SCAN_COUNT = 4;
    /** After this long without a request, the progress and the result are dropped. */
    private static final long IDLE_TIMEOUT_MS = 10_000;

    private final HostContext host;
    private final SnapshotGroup group;
    private final ArrayDeque<KeyRange> unreadRanges = new ArrayDeque<>();
    /** Those of the running scans. */
    private final List<StoreSnapshot> snapshots = new ArrayList<>();

    private Phase phase = Phase.IDLE;

    private long lastRequestMs;

    private enum Phase {
        IDLE,
        READING,
        VERIFIED
    }

    SourceVerifier(SnapshotGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    /** Returns whether the state is verified. The caller repeats the call until it is. */
    boolean requestVerification() {
        lastRequestMs = host.getNowMs();
        if (phase == Phase.IDLE) {
            phase = Phase.READING;
            splitState();
            startScans();
        }
        return phase == Phase.VERIFIED;
    }

    /** Returns whether another tick is needed. */
    boolean onTick() {
        if (phase != Phase.IDLE && host.getNowMs() - lastRequestMs >= IDLE_TIMEOUT_MS) {
            reset();
        }
        return phase != Phase.IDLE;
    }

    void reset() {
        phase = Phase.IDLE;
        unreadRanges.clear();
        snapshots.forEach(StoreSnapshot::close);
        snapshots.clear();
    }

    private void splitState() {
        byte[] prefix = StorageFormat.getGroupPrefix(group.getId());
        byte[] startKey = prefix;
        for (byte[] machineKey : group.getApplier().listSplitKeys()) {
            byte[] key = StoreSnapshot.replacePrefix(machineKey, 0, prefix);
            unreadRanges.add(new KeyRange(startKey, key));
            startKey = key;
        }
        unreadRanges.add(new KeyRange(startKey, StorageFormat.getGroupEnd(group.getId())));
    }

    private void startScans() {
        while (snapshots.size() < MAX_SCAN_COUNT && !unreadRanges.isEmpty()) {
            scanPage(unreadRanges.remove());
        }
        if (snapshots.isEmpty()) {
            phase = Phase.VERIFIED;
        }
    }

    /** Each page has its own storage snapshot, so none keeps overwritten rows on the disk for long. The store reports a damaged block itself. */
    private void scanPage(KeyRange range) {
        StoreSnapshot snapshot = host.stateStore.openSnapshot(range);
        snapshots.add(snapshot);
        PageCheck check = new PageCheck(group.getApplier().createRowCheck());
        snapshot.scanRows(List.of(range), 0, check, nextKey -> {
            snapshots.remove(snapshot);
            snapshot.close();
            if (!check.isIntact) {
                reset();
                group.getApplier().reportDamagedRow();
                return;
            } else if (nextKey != null) {
                unreadRanges.addFirst(new KeyRange(nextKey, range.end()));
            }
            startScans();
        });
    }

    private static final class PageCheck implements BulkVisitor {
        final RowCheck rowCheck;
        long byteCount;
        boolean isIntact = true;

        PageCheck(RowCheck rowCheck) {
            this.rowCheck = rowCheck;
        }

        @Override
        public boolean visitRow(byte[] key, int keyOffset, ByteBuffer value) {
            if (byteCount >= PAGE_BYTES) {
                return false;
            }
            byteCount += key.length + value.limit();
            isIntact = rowCheck.checkRow(key, value);
            return isIntact;
        }
    }
}
