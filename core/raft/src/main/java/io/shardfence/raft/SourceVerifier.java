package io.shardfence.raft;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.StorePage;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.transfer.Direction;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads a group's whole state once, before another replica discards its own for it. Damage here makes this replica
 * unusable too, so both keep their rows. See journal/decisions/damaged-replicas.md.
 */
final class SourceVerifier {
    private static final int PAGE_BYTES = 4 << 20;
    private static final int PAGE_ROW_COUNT = 1 << 14;
    /** After this long without a request, the progress and the result are dropped. */
    private static final long IDLE_TIMEOUT_MS = 10_000;

    private final HostContext host;
    private final RaftGroup group;
    private Phase phase = Phase.IDLE;
    private Scheduler.Cancellable pendingStep = () -> {};
    private long lastRequestMs;

    private enum Phase {
        IDLE,
        READING,
        VERIFIED
    }

    SourceVerifier(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    /** Returns whether the state is verified. The caller repeats the call until it is. */
    boolean requestVerification() {
        lastRequestMs = host.getNowMs();
        if (phase == Phase.IDLE) {
            phase = Phase.READING;
            readPage(StorageFormat.getGroupPrefix(group.id));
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
        pendingStep.cancel();
    }

    /** Each page has its own storage snapshot, so none keeps overwritten rows on the disk for long. */
    private void readPage(byte[] startKey) {
        pendingStep = host.pacer.acquire(Direction.LOCAL, 0, () -> {
            KeyRange range = new KeyRange(startKey, StorageFormat.getGroupEnd(group.id));
            StoreSnapshot snapshot = host.stateStore.openSnapshot(range);
            pendingStep = snapshot::close;
            snapshot.readPage(List.of(range), PAGE_ROW_COUNT, PAGE_BYTES, this::onPage, intactRows -> reset());
        });
    }

    private boolean isIntact(StorePage page) {
        RowCheck check = group.applier.createRowCheck();
        return IntStream.range(0, page.keys().size())
                .allMatch(index -> check.checkRow(
                        page.keys().get(index), ByteBuffer.wrap(page.values().get(index))));
    }

    private void onPage(StorePage page) {
        pendingStep.cancel();
        host.pacer.charge(
                Direction.LOCAL,
                Stream.concat(page.keys().stream(), page.values().stream())
                        .mapToLong(bytes -> bytes.length)
                        .sum());
        byte[] nextKey = page.nextKey();
        if (!isIntact(page)) {
            reset();
            group.applier.reportDamagedRow();
        } else if (nextKey == null) {
            phase = Phase.VERIFIED;
        } else {
            readPage(nextKey);
        }
    }
}
