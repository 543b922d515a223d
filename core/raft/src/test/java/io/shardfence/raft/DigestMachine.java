package io.shardfence.raft;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyValueStore;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Keeps a digest of its commands in memory, and rows in its store, and checks the host's promises on both. */
final class DigestMachine implements StateMachine {
    private static final byte[] SUMMARY_KEY = {};
    private static final int ROW_COUNT = 200;
    private static final int ROW_BYTES = 18;

    final Replica replica;
    long lastIndex;
    ByteString lastCommand = ByteString.EMPTY;
    long completeIndex = Long.MAX_VALUE;
    long digest;
    /** Is added to the reported size, like rows that a later entry deletes. */
    long extraRowByteCount;

    boolean prepared = true;

    private final int node;
    private final KeyValueStore store;
    private final GroupHistory history;
    private long rowSum;
    private long leadingTerm;
    private boolean closed;

    DigestMachine(int node, KeyValueStore store, Replica replica, GroupHistory history) {
        this.node = node;
        this.store = store;
        this.replica = replica;
        this.history = history;
        byte[] summary = store.get(SUMMARY_KEY);
        if (summary != null) {
            ByteBuffer buffer = ByteBuffer.wrap(summary);
            lastIndex = buffer.getLong();
            digest = buffer.getLong();
            rowSum = buffer.getLong();
            history.recordApplied(lastIndex, digest);
        }
        GroupHistory.checkCondition(
                sumStoredRows() == rowSum, "the rows of node " + node + " do not match its summary");
    }

    Proposal proposeCommand(int byteCount) {
        Proposal proposal = new Proposal(ByteString.copyFromUtf8((node + "/" + lastIndex + " ".repeat(byteCount))));
        proposal.accepted = replica.propose(proposal.command, proposal);
        return proposal;
    }

    /** Starts a read, which fails the test if it is confirmed without a command that was applied before this call. */
    void confirmRead(Consumer<Boolean> onResult) {
        long requiredIndex = history.getLastIndex();
        long requiredDigest = history.getServedDigest();
        replica.confirmRead(confirmed -> {
            GroupHistory.checkCondition(
                    !confirmed || (lastIndex >= requiredIndex && history.includes(digest, requiredDigest)),
                    "node " + node + " confirmed a stale read");
            if (confirmed) {
                history.recordServed(digest);
            }
            onResult.accept(confirmed);
        });
    }

    @Override
    public boolean prepare(long index, ByteString command, Object context) {
        return prepared;
    }

    @Override
    public void apply(long index, long term, ByteString command, Object context) {
        GroupHistory.checkCondition(!closed, "node " + node + " applied " + index + " to a closed machine");
        history.checkSuccessor(lastIndex, index);
        lastIndex = index;
        lastCommand = command;
        long parentDigest = digest;
        digest = (digest * 31 + term) * 0x9E3779B97F4A7C15L + command.hashCode();
        history.recordParent(digest, parentDigest);
        history.recordApplied(index, digest);
        byte[] key = {(byte) 0xfe, 0, 0, 0, 0, (byte) (index % ROW_COUNT)};
        byte[] previous = store.get(key);
        rowSum += digest - (previous == null ? 0 : ByteBuffer.wrap(previous).getLong());
        store.put(key, ByteBuffer.allocate(Long.BYTES).putLong(digest).array());
        if (context instanceof Proposal proposal) {
            GroupHistory.checkCondition(
                    proposal.command.equals(command), "entry " + index + " got another entry's context");
            proposal.applied = true;
            history.recordServed(digest);
        }
    }

    @Override
    public void saveChanges() {
        if (lastIndex > 0) {
            ByteBuffer summary = ByteBuffer.allocate(3 * Long.BYTES);
            store.put(
                    SUMMARY_KEY,
                    summary.putLong(lastIndex).putLong(digest).putLong(rowSum).array());
        }
    }

    @Override
    public long getRowByteCount() {
        return Math.min(lastIndex, ROW_COUNT) * ROW_BYTES + extraRowByteCount;
    }

    @Override
    public long getCompleteIndex() {
        return completeIndex;
    }

    @Override
    public void onLeadershipChange() {
        if (!replica.isLeader()) {
            leadingTerm = 0;
        } else if (leadingTerm != replica.getTerm()) {
            GroupHistory.checkCondition(leadingTerm == 0, "the loss of term " + leadingTerm + " was not reported");
            leadingTerm = replica.getTerm();
            history.recordLeader(leadingTerm, node);
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    private long sumStoredRows() {
        long[] sum = {0};
        store.scan(new byte[] {1}, new byte[] {(byte) 0xff}, (key, value) -> {
            sum[0] += ByteBuffer.wrap(value).getLong();
            return true;
        });
        return sum[0];
    }

    static final class Proposal {
        final ByteString command;
        boolean accepted;
        boolean applied;

        Proposal(ByteString command) {
            this.command = command;
        }
    }
}
