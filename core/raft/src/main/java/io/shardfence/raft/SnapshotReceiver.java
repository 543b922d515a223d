package io.shardfence.raft;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.RaftAppliedState;
import io.shardfence.protocol.wire.RaftSnapshotPage;
import io.shardfence.protocol.wire.RaftSnapshotReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stages a snapshot under the group's next generation while the old state stays in use. The switch is one record in the
 * state store, so a crash leaves either state whole. The log is replaced only once that record is durable.
 */
final class SnapshotReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);
    private static final int CREDIT_PAGE_COUNT = 16;
    /** Another sender, such as a new leader, may replace a transfer that was silent for this long. */
    private static final long REPLACEMENT_TIMEOUT_MS = 2_000;

    private static final long TIMEOUT_MS = 30_000;

    private final RaftGroup group;
    private final HostContext host;
    private @Nullable Transfer transfer;
    private boolean installing;

    SnapshotReceiver(RaftGroup group, HostContext host) {
        this.group = group;
        this.host = host;
    }

    /** Returns whether the state was switched but is not yet durable, so that the log must not be written. */
    boolean isInstalling() {
        return installing;
    }

    void deleteStagedKeys() {
        StorageFormat.deleteGeneration(host.stateStore, group.id, getStagingGeneration());
    }

    void onPage(int peer, RaftSnapshotPage page) {
        if (page.hasState() && shouldAccept(peer, page)) {
            abortTransfer();
            transfer = new Transfer(peer, page);
            group.requestFlush();
        }
        RaftSnapshotReply.Builder reply = RaftSnapshotReply.newBuilder().setTransferId(page.getTransferId());
        Transfer current = transfer;
        if (current == null || current.id != page.getTransferId()) {
            reply.setEnded(true);
        } else {
            continueTransfer(current, page, reply);
        }
        group.send(peer, Lane.BULK, group.createMessage().setSnapshotReply(reply));
    }

    /** Returns whether another tick is needed. */
    boolean onTick() {
        if (transfer != null && host.getNowMs() - transfer.lastHeardMs >= TIMEOUT_MS) {
            abortTransfer();
        }
        return transfer != null;
    }

    private boolean shouldAccept(int peer, RaftSnapshotPage header) {
        if (group.state.commitIndex >= header.getRequiredIndex() || !isUseful(header.getState())) {
            return false;
        }
        if (transfer == null) {
            return true;
        }
        return transfer.id != header.getTransferId()
                && (transfer.sender == peer
                        || !host.peers.isAlive(transfer.sender)
                        || host.getNowMs() - transfer.lastHeardMs >= REPLACEMENT_TIMEOUT_MS);
    }

    /** A log that holds the snapshot's last entry may have later ones that were acknowledged, so it must stay. */
    private boolean isUseful(RaftAppliedState state) {
        return !installing
                && group.getLeaderRole() == null
                && state.getIndex() > group.state.commitIndex
                && !group.log.contains(state.getIndex(), state.getTerm());
    }

    private void continueTransfer(Transfer current, RaftSnapshotPage page, RaftSnapshotReply.Builder reply) {
        current.lastHeardMs = host.getNowMs();
        if (current.nextSequence < page.getAcknowledgedSequence()) {
            // A late copy of page 0 restarted this transfer, and the sender cannot go back that far.
            reply.setEnded(true);
            abortTransfer();
        } else if (page.getPoll()) {
            reply.setRewind(current.nextSequence < page.getSequence());
        } else if (page.getSequence() == current.nextSequence) {
            current.nextSequence++;
            for (int index = 0; index < page.getKeysCount(); index++) {
                current.store.put(
                        page.getKeys(index).toByteArray(), page.getValues(index).toByteArray());
            }
            if (page.getLast()) {
                reply.setEnded(true);
                installSnapshot(current);
            }
        }
        boolean congested = host.stateStore.isCongested() || host.checkpointer.isBehind();
        reply.setNextSequence(current.nextSequence)
                .setCreditSequence(current.nextSequence + (congested ? 0 : CREDIT_PAGE_COUNT));
    }

    private void installSnapshot(Transfer completed) {
        if (!isUseful(completed.state)) {
            abortTransfer();
            return;
        }
        LOG.info(
                "node {} installs a snapshot of group {} at index {}",
                host.nodeId,
                group.id,
                completed.state.getIndex());
        host.hitProbe(RaftProbe.SNAPSHOT_INSTALLED);
        transfer = null;
        installing = true;
        group.election.closeBallots();
        group.applier.installSnapshot(completed.state);
        host.checkpointer.request(() -> {
            installing = false;
            if (!group.isClosed()) {
                group.log.resetStore();
                group.onLogDurable();
            }
        });
    }

    private void abortTransfer() {
        if (transfer != null) {
            host.hitProbe(RaftProbe.SNAPSHOT_ABANDONED);
            transfer = null;
            deleteStagedKeys();
        }
    }

    private int getStagingGeneration() {
        return StorageFormat.getNextGeneration(group.applier.getGeneration());
    }

    private final class Transfer {
        final int sender;
        final long id;
        final RaftAppliedState state;
        final KeyValueStore store =
                new PrefixedStore(host.stateStore, StorageFormat.getGroupPrefix(group.id, getStagingGeneration()));
        long nextSequence = 1;
        long lastHeardMs = host.getNowMs();

        Transfer(int sender, RaftSnapshotPage header) {
            this.sender = sender;
            id = header.getTransferId();
            state = header.getState();
        }
    }
}
