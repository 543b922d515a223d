package io.shardfence.raft;

import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftSnapshotPage;
import io.shardfence.protocol.wire.RaftSnapshotReply;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams a group's keys from storage snapshots, page by page within the receiver's credit. A snapshot holds only
 * committed state, so a transfer goes on when this replica ceases to lead.
 */
final class SnapshotSender {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);
    private static final int MAX_TRANSFERS_PER_HOST = 4;
    private static final int MAX_PAGE_KEY_COUNT = 4_096;
    private static final long POLL_INTERVAL_MS = 250;
    private static final long TIMEOUT_MS = 30_000;
    private static final long RESTART_DELAY_MS = 250;

    private final RaftGroup group;
    private final HostContext host;
    private final Map<Integer, Transfer> transfers = new TreeMap<>();
    private long nextStartMs = Long.MIN_VALUE;

    SnapshotSender(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    boolean isSendingTo(int node) {
        return transfers.containsKey(node);
    }

    /** Starts a transfer of the state at the applied index. Returns false if one is running or it must wait. */
    boolean start(int node) {
        if (isSendingTo(node)
                || host.outgoingSnapshotCount >= MAX_TRANSFERS_PER_HOST
                || host.getNowMs() < nextStartMs) {
            return false;
        }
        group.applier.saveState();
        Transfer transfer = new Transfer(node);
        transfers.put(node, transfer);
        host.outgoingSnapshotCount++;
        RaftAppliedState applied = group.applier.getAppliedState();
        LOG.debug("group {} offers node {} a snapshot at index {}", group.id, node, applied.getIndex());
        transfer.send(RaftSnapshotPage.newBuilder().setState(applied).setRequiredIndex(group.log.getBaseIndex()));
        return true;
    }

    void onReply(int node, RaftSnapshotReply reply) {
        Transfer transfer = transfers.get(node);
        if (transfer != null && transfer.id == reply.getTransferId()) {
            if (reply.getEnded()) {
                close(transfer);
            } else {
                transfer.onReply(reply);
            }
        }
    }

    /** Sends one page of each transfer, so that a turn reads little. */
    void flush() {
        for (Transfer transfer : transfers.values()) {
            if (transfer.nextSequence < Math.min(transfer.creditSequence, transfer.endSequence)) {
                transfer.sendNextPage();
                group.requestFlush();
            }
        }
    }

    /** Returns whether another tick is needed. */
    boolean onTick() {
        if (transfers.isEmpty()) {
            return false;
        }
        List.copyOf(transfers.values()).forEach(Transfer::onTick);
        return true;
    }

    void closeAll() {
        List.copyOf(transfers.values()).forEach(this::close);
    }

    private void close(Transfer transfer) {
        transfers.remove(transfer.node);
        transfer.snapshot.close();
        host.outgoingSnapshotCount--;
        nextStartMs = host.getNowMs() + RESTART_DELAY_MS;
    }

    private final class Transfer {
        final int node;
        final long id = host.environment.random().nextLong();
        final StoreSnapshot snapshot = host.stateStore.openSnapshot();
        final byte[] prefix = StorageFormat.getGroupPrefix(group.id, group.applier.getGeneration());
        final byte[] endKey = StorageFormat.getGroupEnd(group.id, group.applier.getGeneration());
        /** The first key of each unacknowledged page, from which a lost one is read again. */
        final NavigableMap<Long, byte[]> startKeys = new TreeMap<>();

        final Stopwatch silence = new Stopwatch();
        final Stopwatch pollTimer = new Stopwatch();
        long nextSequence = 1;
        long acknowledgedSequence = 1;
        long creditSequence;
        long endSequence = Long.MAX_VALUE;
        int pageBytes;

        Transfer(int node) {
            this.node = node;
            startKeys.put(nextSequence, prefix);
        }

        void onReply(RaftSnapshotReply reply) {
            silence.reset();
            if (reply.getNextSequence() < acknowledgedSequence) {
                return;
            }
            pollTimer.reset();
            acknowledgedSequence = reply.getNextSequence();
            startKeys.headMap(acknowledgedSequence).clear();
            creditSequence = Math.max(creditSequence, reply.getCreditSequence());
            if (reply.getRewind()) {
                host.hitProbe(RaftProbe.SNAPSHOT_PAGE_RESENT);
            }
            nextSequence = reply.getRewind() ? acknowledgedSequence : Math.max(nextSequence, acknowledgedSequence);
            group.requestFlush();
        }

        void onTick() {
            long nowMs = host.getNowMs();
            if (!host.peers.isAlive(node) || silence.measureMs(nowMs) >= TIMEOUT_MS) {
                close(this);
            } else if (pollTimer.measureMs(nowMs) >= POLL_INTERVAL_MS + 2 * host.peers.getRoundTripMs(node)) {
                pollTimer.reset();
                send(RaftSnapshotPage.newBuilder()
                        .setPoll(true)
                        .setSequence(nextSequence)
                        .setAcknowledgedSequence(acknowledgedSequence));
            }
        }

        void sendNextPage() {
            RaftSnapshotPage.Builder page =
                    RaftSnapshotPage.newBuilder().setSequence(nextSequence).setLast(true);
            byte[] startKey = Objects.requireNonNull(startKeys.get(nextSequence));
            nextSequence++;
            pageBytes = 0;
            snapshot.scan(startKey, endKey, (key, value) -> addToPage(page, key, value));
            if (page.getLast()) {
                endSequence = nextSequence;
            }
            send(page);
        }

        boolean addToPage(RaftSnapshotPage.Builder page, byte[] key, byte[] value) {
            if (pageBytes >= host.options.limits().snapshotPageBytes() || page.getKeysCount() == MAX_PAGE_KEY_COUNT) {
                startKeys.put(nextSequence, key);
                page.setLast(false);
                return false;
            }
            page.addKeys(UnsafeByteOperations.unsafeWrap(key, prefix.length, key.length - prefix.length));
            page.addValues(UnsafeByteOperations.unsafeWrap(value));
            pageBytes += key.length + value.length;
            return true;
        }

        void send(RaftSnapshotPage.Builder page) {
            group.send(node, Lane.BULK, group.createMessage().setSnapshotPage(page.setTransferId(id)));
        }
    }
}
