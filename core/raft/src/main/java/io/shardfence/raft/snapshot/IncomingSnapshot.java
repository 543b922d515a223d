package io.shardfence.raft.snapshot;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.wire.RaftRebuild;
import io.shardfence.protocol.wire.RaftSnapshotPage;
import io.shardfence.protocol.wire.RaftSnapshotPull;
import io.shardfence.protocol.wire.RaftSnapshotRequest;
import io.shardfence.protocol.wire.RebuildWait;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.StorageFormat;
import io.shardfence.transfer.Fetch;
import io.shardfence.transfer.FetchListener;
import io.shardfence.transfer.Pacer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches the table files of one snapshot, and ingests them in key order. The old state must be durably discarded. */
final class IncomingSnapshot {
    private static final long PULL_INTERVAL_MS = 250;
    private static final long NO_SPACE_DELAY_MS = 1_000;
    /** After this long without progress, slowing writes would not help the transfer. */
    private static final long THROTTLE_TIMEOUT_MS = 1_000;
    /** After this long without progress, other rebuilds go first. */
    private static final long STALL_TIMEOUT_MS = 60_000;

    private static final long MIN_SILENCE_TIMEOUT_MS = 10_000;
    /** A store's file waits this long for a compaction or for the removal of the old rows. Then its rows are requested instead. */
    private static final long REFUSAL_TIMEOUT_MS = 5_000;

    private static final long REFUSAL_RETRY_DELAY_MS = 100;

    private final SnapshotGroup group;
    private final HostContext host;
    private final RebuildSpaceCheck spaceCheck;
    private final Runnable onIngested;
    private final ByteString endKey;
    private final long sessionId;
    private final long startTimeMs;
    private final ArrayDeque<ArrivingTable> tables = new ArrayDeque<>();
    private final @Nullable WriteAllowance allowance;
    private RaftRebuild record;
    private boolean urgent;
    /** File bytes for each byte of rows in the latest table, or 0 before the first. */
    private double compressionRatio;

    private long sequence;
    private long failedTableId;
    private long lastReceivedByteCount;
    private long lastProgressMs;
    private long lastHeardMs;
    private long nextPullMs = Long.MIN_VALUE;
    /** Set from a table that did not fit until the next one is stored. No table is fetched before this time. */
    private long noSpaceUntilMs = Long.MIN_VALUE;

    /** {@code onIngested} runs after the last table is ingested. */
    IncomingSnapshot(
            RaftRebuild record,
            SnapshotGroup group,
            HostContext host,
            RebuildSpaceCheck spaceCheck,
            Runnable onIngested) {
        this.record = record;
        this.group = group;
        this.host = host;
        this.spaceCheck = spaceCheck;
        this.onIngested = onIngested;
        endKey = ByteString.copyFrom(StorageFormat.getGroupEnd(group.getId()));
        sessionId = host.environment.random().nextLong();
        startTimeMs = host.getNowMs();
        lastProgressMs = startTimeMs;
        lastHeardMs = startTimeMs;
        allowance = record.getRowByteCount() == 0
                ? null
                : new WriteAllowance(getWriteBudgetBytes(), record.getRowByteCount(), record.getIngestedByteCount());
    }

    long getReceivedByteCount() {
        return record.getIngestedByteCount()
                + tables.stream().mapToLong(ArrivingTable::getReceivedByteCount).sum();
    }

    private boolean isPaused() {
        return host.pausedRebuilds.contains(group.getId());
    }

    boolean isStalled() {
        return isPaused() || host.getNowMs() - lastProgressMs >= STALL_TIMEOUT_MS;
    }

    /** Waiting for a silent source pays for as long as it would take to repeat the transfer from another. */
    boolean isSourceLost() {
        long timeoutMs = Math.max(MIN_SILENCE_TIMEOUT_MS, lastProgressMs - startTimeMs);
        return host.getNowMs() - lastHeardMs >= Math.min(timeoutMs, OutgoingSnapshot.MAX_DISCONNECTION_MS);
    }

    /** Returns whether the log, at its present pace, would exceed the budget of either disk before the transfer ends. */
    boolean exceedsWriteBudget() {
        return allowance != null
                && host.getNowMs() - lastProgressMs < THROTTLE_TIMEOUT_MS
                && group.getLog().getUnappliedBytes() > allowance.getAllowedBytes()
                && canFitRemainder();
    }

    /** Slowing the group's writes cannot end a transfer that is larger than the disk's free space. */
    private boolean canFitRemainder() {
        double remainingBytes = compressionRatio * (record.getRowByteCount() - getReceivedByteCount());
        return remainingBytes <= host.stateStore.getDiskUsage().freeBytes();
    }

    RebuildWait getWait() {
        if (isPaused()) {
            return RebuildWait.REBUILD_WAIT_PAUSED;
        }
        if (tables.isEmpty()) {
            return noSpaceUntilMs != Long.MIN_VALUE
                    ? RebuildWait.REBUILD_WAIT_DISK_SPACE
                    : RebuildWait.REBUILD_WAIT_SOURCE;
        }
        Fetch fetch = tables.getFirst().findRunningFetch();
        return switch (fetch == null ? Fetch.WaitReason.DISK : fetch.getWaitReason()) {
            case SOURCE -> RebuildWait.REBUILD_WAIT_SOURCE;
            case NETWORK -> RebuildWait.REBUILD_WAIT_NETWORK;
            case DISK -> RebuildWait.REBUILD_WAIT_DISK;
            case PROCESSOR -> RebuildWait.REBUILD_WAIT_PROCESSOR;
            case OPERATOR_RATE -> RebuildWait.REBUILD_WAIT_OPERATOR_RATE;
        };
    }

    /** {@code offeredTables} may be outdated, so only those that continue the known ones count. */
    void onTables(List<RaftSnapshotPage> offeredTables) {
        lastHeardMs = host.getNowMs();
        if (tables.isEmpty()
                && record.getIngestedByteCount() == 0
                && !spaceCheck.canBeginFetching(record.getTransferId(), record.getRowByteCount())) {
            noSpaceUntilMs = lastHeardMs + NO_SPACE_DELAY_MS;
        }
        for (RaftSnapshotPage table : offeredTables) {
            ByteString nextKey = tables.isEmpty()
                    ? record.getNextKey()
                    : tables.getLast().table.getEndKey();
            boolean failed = table.hasFile() && table.getFile().getId() == failedTableId;
            if (table.getStartKey().equals(nextKey) && !failed && !isPaused() && lastHeardMs >= noSpaceUntilMs) {
                tables.add(new ArrivingTable(table));
            }
        }
        ingestTables();
    }

    void onTick() {
        if (isPaused() && !tables.isEmpty()) {
            discardFrom(tables.getFirst());
        }
        long receivedByteCount = getReceivedByteCount();
        if (receivedByteCount > lastReceivedByteCount) {
            lastProgressMs = host.getNowMs();
        }
        lastReceivedByteCount = receivedByteCount;
        if (allowance != null) {
            long loggedBytes = group.getLog().getUnappliedBytes();
            allowance.recordProgress(receivedByteCount, loggedBytes, getWriteBudgetBytes(), host.getNowMs());
            urgent |= loggedBytes > allowance.getAllowedBytes() / 2;
        }
        if (urgent && !isStalled()) {
            host.pacer.leaseBudgetUs(Pacer.UNLIMITED_BUDGET_US);
        }
        if (host.getNowMs() >= nextPullMs) {
            sendPull();
        }
        ingestTables();
    }

    /** The next transfer, or the next start, deletes the rows beyond the recorded key. */
    void close() {
        tables.forEach(ArrivingTable::deleteFiles);
        tables.clear();
    }

    /** The later files could hold the space that {@code first} needs, and the sender exports them again with it. */
    private void discardFrom(ArrivingTable first) {
        boolean hasOutdatedRows = false;
        while (tables.contains(first)) {
            ArrivingTable table = tables.removeLast();
            hasOutdatedRows |= table.hasIngestedStoreFile();
            table.deleteFiles();
        }
        // The page that replaces one may lack the deletions of the outdated rows in a store's file.
        if (hasOutdatedRows) {
            host.hitProbe(RaftProbe.STORE_FILE_DISCARDED);
            host.stateStore.deleteRange(first.table.getStartKey().toByteArray(), endKey.toByteArray());
        }
    }

    private long getWriteBudgetBytes() {
        return Math.min(record.getWriteBudgetBytes(), host.budget.backlogBytes());
    }

    /** A table counts only once the store has it, so one whose ingestion fails is fetched again like any other. */
    private void ingestTables() {
        ByteString previousKey = record.getNextKey();
        while (!tables.isEmpty() && tables.getFirst().isStored()) {
            RaftSnapshotPage table = tables.removeFirst().table;
            record = record.toBuilder()
                    .setNextKey(table.getEndKey())
                    .setIngestedByteCount(record.getIngestedByteCount() + table.getRowByteCount())
                    .build();
        }
        if (record.getNextKey().equals(endKey)) {
            onIngested.run();
        } else if (!record.getNextKey().equals(previousKey)) {
            group.getApplier().saveRecord(record);
            host.flusher.requestSoon();
            sendPull();
        }
        if (!tables.isEmpty() && !host.stateStore.isWriteStalled()) {
            ingestFetchedFiles();
        }
    }

    /** Takes the next file of each leading page that is as far as the first. So calls grow if the store is slower than the link. */
    private void ingestFetchedFiles() {
        ArrivingTable first = tables.getFirst();
        List<ArrivingTable> batch = tables.stream()
                .takeWhile(table -> table.isReadyForIngestion() && table.awaitsStoreFile() == first.awaitsStoreFile())
                .limit(first.hasFailedInBatch ? 1 : StateStore.MAX_INGESTED_FILE_COUNT)
                .toList();
        if (batch.isEmpty()) {
            return;
        }
        List<Long> ids = batch.stream().map(ArrivingTable::beginIngestion).toList();
        Consumer<Boolean> onEnd = succeeded -> onIngestionEnd(batch, succeeded);
        if (first.awaitsStoreFile()) {
            host.stateStore.ingestStoreFiles(ids, onEnd);
        } else {
            host.stateStore.ingestTables(ids, onEnd);
        }
    }

    /** A discarded table's file is deleted already, which at worst has made its ingestion fail. */
    private void onIngestionEnd(List<ArrivingTable> batch, boolean succeeded) {
        List<ArrivingTable> remaining = batch.stream().filter(tables::contains).toList();
        remaining.forEach(table -> table.ingesting = false);
        if (remaining.isEmpty()) {
            return;
        } else if (succeeded) {
            remaining.forEach(ArrivingTable::onFileIngested);
            noSpaceUntilMs = host.getNowMs() < noSpaceUntilMs ? noSpaceUntilMs : Long.MIN_VALUE;
        } else if (batch.size() > 1) {
            remaining.forEach(table -> table.hasFailedInBatch = true);
        } else {
            batch.get(0).onIngestionFailed();
            return;
        }
        if (succeeded && batch.size() > 1) {
            host.hitProbe(RaftProbe.SNAPSHOT_FILES_INGESTED_TOGETHER);
        }
        ingestTables();
    }

    private void sendPull() {
        nextPullMs = host.getNowMs() + PULL_INTERVAL_MS + 2 * host.peers.getRoundTripMs(record.getSource());
        RaftSnapshotRequest.Builder request = RaftSnapshotRequest.newBuilder()
                .setTransferId(record.getTransferId())
                .setPull(RaftSnapshotPull.newBuilder()
                        .setSessionId(sessionId)
                        .setSequence(++sequence)
                        .setNextKey(record.getNextKey())
                        .setReceivedByteCount(getReceivedByteCount())
                        .setUrgent(urgent && !isStalled())
                        .setFailedTableId(failedTableId));
        group.send(
                record.getSource(), group.getAppendLane(), group.createMessage().setSnapshotRequest(request));
    }

    /** A page with its files, which are ingested in their order. */
    private final class ArrivingTable {
        final RaftSnapshotPage table;
        final List<ArrivingFile> files = new ArrayList<>();
        int ingestedFileCount;
        boolean ingesting;
        /** Its files are then ingested alone, which shows the one that has failed. */
        boolean hasFailedInBatch;
        /** When the store first refused the file, and when it may get it again. */
        long firstRefusalMs = Long.MAX_VALUE;

        long nextIngestionMs = Long.MIN_VALUE;

        ArrivingTable(RaftSnapshotPage table) {
            this.table = table;
            if (table.hasFile()) {
                compressionRatio = (double) getFileByteCount() / Math.max(table.getRowByteCount(), getFileByteCount());
                files.add(new ArrivingFile(table.getFile()));
            }
            if (table.hasChanges()) {
                files.add(new ArrivingFile(table.getChanges()));
            }
        }

        boolean isStored() {
            return ingestedFileCount == files.size();
        }

        /** Counts keys and values, like the estimate of the total. */
        long getReceivedByteCount() {
            double byteCount =
                    files.stream().mapToLong(ArrivingFile::getReceivedByteCount).sum();
            return (long) (byteCount / Math.max(1, getFileByteCount()) * table.getRowByteCount());
        }

        @Nullable
        Fetch findRunningFetch() {
            return files.stream()
                    .map(file -> file.fetch)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }

        boolean isReadyForIngestion() {
            return !isStored() && findRunningFetch() == null && !ingesting && host.getNowMs() >= nextIngestionMs;
        }

        /** Returns the id of the next file. */
        long beginIngestion() {
            ingesting = true;
            return files.get(ingestedFileCount).description.getId();
        }

        boolean hasIngestedStoreFile() {
            return table.getIsStoreFile() && (ingesting || ingestedFileCount > 0);
        }

        void deleteFiles() {
            files.forEach(ArrivingFile::delete);
        }

        private long getFileByteCount() {
            return table.getFile().getByteCount() + table.getChanges().getByteCount();
        }

        private boolean awaitsStoreFile() {
            return table.getIsStoreFile() && ingestedFileCount == 0;
        }

        private void onFileIngested() {
            if (awaitsStoreFile()) {
                host.hitProbe(RaftProbe.STORE_FILE_INGESTED);
            }
            files.get(ingestedFileCount++).delete();
        }

        private void onIngestionFailed() {
            long nowMs = host.getNowMs();
            if (awaitsStoreFile() && nowMs - REFUSAL_TIMEOUT_MS < firstRefusalMs) {
                firstRefusalMs = Math.min(firstRefusalMs, nowMs);
                nextIngestionMs = nowMs + REFUSAL_RETRY_DELAY_MS;
            } else {
                host.hitProbe(RaftProbe.SNAPSHOT_INGESTION_FAILED);
                requestAgain();
            }
        }

        private void requestAgain() {
            failedTableId = table.getFile().getId();
            discardFrom(this);
            sendPull();
        }

        private final class ArrivingFile implements FetchListener {
            final TableFile description;
            /** Null once the fetch has ended. */
            @Nullable
            Fetch fetch;

            ArrivingFile(TableFile description) {
                this.description = description;
                fetch = host.transfers.fetchSnapshotTable(description, record.getSource(), this);
            }

            long getReceivedByteCount() {
                return fetch == null ? description.getByteCount() : fetch.getReceivedByteCount();
            }

            void delete() {
                if (fetch != null) {
                    fetch.cancel();
                }
                host.transfers.getFiles().delete(description.getId());
            }

            @Override
            public void onFetched() {
                fetch = null;
                ingestTables();
            }

            @Override
            public void onUnavailable() {
                requestAgain();
            }

            @Override
            public void onNoSpace() {
                noSpaceUntilMs = host.getNowMs() + NO_SPACE_DELAY_MS;
                spaceCheck.recordRefusal(record.getTransferId(), compressionRatio);
                discardFrom(ArrivingTable.this);
            }
        }
    }
}
