package io.shardfence.shard.scrub;

import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.Dispute;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ScrubDigest;
import io.shardfence.protocol.wire.ScrubMessage;
import io.shardfence.protocol.wire.ScrubProgress;
import io.shardfence.protocol.wire.ScrubResult;
import io.shardfence.protocol.wire.ScrubStep;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.DeleteRecordScan;
import io.shardfence.shard.state.RangeScan;
import io.shardfence.shard.state.ReplicaOrigin;
import io.shardfence.shard.state.ScrubScan;
import io.shardfence.shard.state.ShardState;
import io.shardfence.transfer.Direction;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Computes one replica's digest of the latest scrub step, a page at a time under the pacer. */
public final class ScrubReader {
    /** An open storage snapshot keeps overwritten rows on the disk. */
    private static final long TIMEOUT_MS = 30_000;

    private static final long PASS_REQUEST_INTERVAL_MS = 1_000;

    private final ServerContext server;
    private final ShardState state;
    private final ReplicaOrigin origin;
    private @Nullable ScrubScan scan;
    private @Nullable RangeScan rangeScan;
    private @Nullable DeleteRecordScan deleteRecordScan;
    private Scheduler.@Nullable Cancellable grant;
    private @Nullable ScrubDigest digest;
    /** The unfinished file of a step that saves its rows. */
    private @Nullable String fileName;

    private ScrubStep latestStep = ScrubStep.getDefaultInstance();
    private long deleteRecordHash;
    private boolean savedRows;
    private long stepIndex;
    private long deadlineMs;
    private long passRequestTimeMs = Long.MIN_VALUE;

    public ScrubReader(ServerContext server, ShardState state) {
        this.server = server;
        this.state = state;
        origin = new ReplicaOrigin(state);
    }

    /** Must run while the entry at {@code index} is applied. */
    public void onEntryApplied(long index, ShardEntry entry) {
        origin.onEntryApplied(entry);
        if (entry.hasScrubStep()) {
            beginStep(index, entry.getScrubStep());
        } else if (entry.hasScrubResult()) {
            cancelStep();
            state.setScrub(entry.getScrubResult().getProgress());
            state.dropDeleteRecordsBelow(entry.getScrubResult().getMinDeleteVersion());
        }
    }

    /** Returns the members that {@code result}, which is not applied yet, proves equal to this replica in all rows. */
    public List<Integer> listEqualNodes(ScrubResult result) {
        ScrubProgress before = state.getScrub();
        ScrubProgress after = result.getProgress();
        if (!latestStep.getNodesList().contains(server.env().nodeId()) || after.getDisputesCount() > 0) {
            return List.of();
        } else if (before.getComparison().hasCursor()) {
            return after.getComparison().hasCursor()
                    ? List.of()
                    : after.getComparison().getNodesList();
        }
        return before.hasCursor() && !after.hasCursor() ? after.getLearnersList() : List.of();
    }

    private void beginStep(long index, ScrubStep step) {
        cancelStep();
        stepIndex = index;
        latestStep = step;
        digest = null;
        savedRows = false;
        fileName = step.getSavesRows() ? getFilePrefix() + index : null;
        deadlineMs = server.getNowMs() + TIMEOUT_MS;
        if (!step.getComparesRange()) {
            deleteRecordScan = new DeleteRecordScan(state);
            scan = new ScrubScan(state, step);
            readPage(scan);
        } else if (step.getNodesList().contains(server.env().nodeId())) {
            deleteRecordScan = new DeleteRecordScan(state);
            rangeScan = new RangeScan(state, step, this::finishStep);
        }
    }

    /** Returns the answer to a request for the step at {@code index}, or null if there is none yet. */
    public @Nullable ScrubMessage findAnswer(long index, long appliedIndex) {
        ScrubMessage.Builder answer =
                ScrubMessage.newBuilder().setShard(state.getShard()).setIndex(index);
        if (appliedIndex < index || (index == stepIndex && isReading())) {
            return null;
        }
        if (index != stepIndex || digest == null) {
            return answer.setAbandoned(true).build();
        }
        return answer.setDigest(digest)
                .setDeleteRecordHash(deleteRecordHash)
                .setSavedRows(savedRows)
                .setHasSavedFile(
                        server.savedRows().listFiles().stream().anyMatch(path -> path.contains(getFilePrefix())))
                .setOriginNode(origin.getNode())
                .build();
    }

    public int getOriginNode() {
        return origin.getNode();
    }

    public int getCopiedFromNode() {
        return origin.getCopiedFromNode();
    }

    /** Returns true at intervals, for as long as this replica is a copy that has not been compared. */
    public boolean takePassRequest(long nowMs) {
        boolean isDue = origin.getCopiedFromNode() != 0 && nowMs >= passRequestTimeMs;
        if (isDue) {
            passRequestTimeMs = nowMs + PASS_REQUEST_INTERVAL_MS;
        }
        return isDue;
    }

    public void onTick(long nowMs) {
        if (isReading() && nowMs >= deadlineMs) {
            cancelStep();
        }
    }

    public void cancelStep() {
        if (grant != null) {
            grant.cancel();
            grant = null;
        }
        if (scan != null) {
            scan.close();
            scan = null;
        }
        if (rangeScan != null) {
            rangeScan.close();
            rangeScan = null;
        }
        if (deleteRecordScan != null) {
            deleteRecordScan.close();
            deleteRecordScan = null;
        }
        if (fileName != null) {
            server.savedRows().abortFile(fileName);
            fileName = null;
        }
    }

    private String getFilePrefix() {
        return "shard-" + state.getShard() + "-entry-";
    }

    private boolean isReading() {
        return scan != null || rangeScan != null;
    }

    private void readPage(ScrubScan running) {
        // The size is known, and charged, only afterwards.
        grant = server.pacer().acquire(Direction.LOCAL, 0, () -> {
            grant = null;
            long previousByteCount = running.getByteCount();
            running.readPage(rows -> {
                server.pacer().charge(Direction.LOCAL, running.getByteCount() - previousByteCount);
                if (fileName == null) {
                    continueStep(running);
                } else {
                    saveRows(running, fileName, rows);
                }
            });
        });
    }

    private void saveRows(ScrubScan running, String name, List<Row> rows) {
        Consumer<Boolean> onWritten = isFileDurable -> {
            if (name.equals(fileName)) {
                savedRows = isFileDurable;
                continueStep(running);
            }
        };
        if (running.findDigest() == null) {
            server.savedRows().appendRows(name, rows, () -> onWritten.accept(false));
        } else {
            server.savedRows().appendRows(name, rows, () -> {});
            server.savedRows().finishFile(name, onWritten);
        }
    }

    private void continueStep(ScrubScan running) {
        ScrubDigest rowDigest = running.findDigest();
        if (rowDigest == null) {
            readPage(running);
        } else {
            finishStep(rowDigest);
        }
    }

    private void finishStep(ScrubDigest rowDigest) {
        Dispute range = Disputes.createRange(latestStep.getFrom(), rowDigest.hasNext() ? rowDigest.getNext() : null);
        Objects.requireNonNull(deleteRecordScan).hashRecords(range, hash -> {
            digest = rowDigest;
            deleteRecordHash = hash;
            cancelStep();
        });
    }
}
