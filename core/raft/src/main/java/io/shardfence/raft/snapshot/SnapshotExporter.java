package io.shardfence.raft.snapshot;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreFiles;
import io.shardfence.protocol.env.StoreSnapshot;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.wire.RaftSnapshotPage;
import io.shardfence.protocol.wire.RaftSnapshotPull;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.context.HostContext;
import io.shardfence.raft.log.StorageFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the pages of a snapshot ready that follow its receiver's next key, and exports several at a time. A page is one of the store's
 * own files where that is possible, and otherwise an export of rows.
 */
final class SnapshotExporter {
    private static final int MAX_PAGE_COUNT = 16;
    /** The files of the pages take this many times {@code DiskBudget.tableBytes} of memory. */
    private static final int MAX_FULL_TABLE_COUNT = 3;
    /** An export that runs for this long has met a hung disk or damaged rows. */
    private static final long EXPORT_TIMEOUT_MS = 30_000;
    /** The checkpoint of a store with many files can take longer. Rows are then exported until it is complete. */
    private static final long SPLIT_KEYS_TIMEOUT_MS = 5_000;

    private static final int FALLBACK_GROWTH_FACTOR = 4;
    private static final int MAX_FALLBACK_PAGE_COUNT = 1 << 20;

    private final SnapshotGroup group;
    private final HostContext host;
    private final StoreSnapshot snapshot;
    private final Runnable onPageReady;
    private final ByteString endKey;
    /** For consecutive key ranges. */
    private final List<Page> pages = new ArrayList<>();

    private final NavigableSet<ByteString> splitKeys = new TreeSet<>(ByteString.unsignedLexicographicalComparator());

    /** Nothing is exported before the receiver has accepted the offer. */
    private ByteString receiverKey;

    /** Null until the split keys are known. */
    private @Nullable StoreFiles splitFiles;

    private long exportStartMs = Long.MIN_VALUE;
    private boolean lastExportFailed;
    /** The next pages that are exported as rows, because the receiver has failed to take one of the store's files. */
    private int remainingFallbackPageCount;

    private int nextFallbackPageCount = 1;

    SnapshotExporter(SnapshotGroup group, HostContext host, StoreSnapshot snapshot, Runnable onPageReady) {
        this.group = group;
        this.host = host;
        this.snapshot = snapshot;
        this.onPageReady = onPageReady;
        endKey = ByteString.copyFrom(StorageFormat.getGroupEnd(group.getId()));
        receiverKey = endKey;
        splitKeys.add(endKey);
        StoreFiles files = snapshot.getFiles();
        if (files != null) {
            exportStartMs = host.getNowMs() + SPLIT_KEYS_TIMEOUT_MS;
            files.listSplitKeys(keys -> {
                keys.forEach(key -> splitKeys.add(ByteString.copyFrom(key)));
                splitFiles = files;
                exportStartMs = Long.MIN_VALUE;
                startExports();
            });
        }
    }

    List<RaftSnapshotPage> listReadyPages() {
        return pages.stream()
                .map(page -> page.result)
                .takeWhile(Objects::nonNull)
                .toList();
    }

    boolean isExporting() {
        return getDeadlineMs() != Long.MAX_VALUE;
    }

    long getDeadlineMs() {
        return pages.stream().mapToLong(page -> page.deadlineMs).reduce(Long.MAX_VALUE, Math::min);
    }

    /** Returns whether the receiver has nothing to fetch, because an export has failed. */
    boolean isBlockedByFailure() {
        return lastExportFailed && listReadyPages().isEmpty();
    }

    /** Keeps the pages from the receiver's next key up to the one that failed. */
    void onPull(RaftSnapshotPull pull) {
        receiverKey = pull.getNextKey();
        while (!pages.isEmpty() && !pages.get(0).startKey.equals(receiverKey)) {
            nextFallbackPageCount = pages.get(0).isStoreFile() ? 1 : nextFallbackPageCount;
            pages.remove(0).deleteFiles();
        }
        while (pages.stream().anyMatch(page -> page.hasFile(pull.getFailedTableId()))) {
            host.hitProbe(RaftProbe.SNAPSHOT_TABLE_EXPORTED_AGAIN);
            Page page = pages.remove(pages.size() - 1);
            page.deleteFiles();
            if (page.isStoreFile() && page.hasFile(pull.getFailedTableId())) {
                remainingFallbackPageCount = nextFallbackPageCount;
                nextFallbackPageCount =
                        Math.min(MAX_FALLBACK_PAGE_COUNT, FALLBACK_GROWTH_FACTOR * nextFallbackPageCount);
            }
        }
        startExports();
    }

    /** Only the pages before a page count against it, because the receiver cannot take the later ones first. */
    void startExports() {
        long tableBytes = host.budget.tableBytes();
        long byteCount = 0;
        for (int index = 0;
                index < MAX_PAGE_COUNT
                        && byteCount < MAX_FULL_TABLE_COUNT * tableBytes
                        && host.getNowMs() >= exportStartMs;
                index++) {
            if (index == pages.size()) {
                ByteString startKey = index == 0 ? receiverKey : pages.get(index - 1).endKey;
                ByteString splitKey = splitKeys.higher(startKey);
                if (splitKey == null) {
                    return;
                }
                pages.add(new Page(startKey, splitKey));
            }
            Page page = pages.get(index);
            RaftSnapshotPage result = page.result;
            if (result == null && page.deadlineMs == Long.MAX_VALUE) {
                page.startExport();
            }
            byteCount += result == null
                    ? tableBytes
                    : result.getFile().getByteCount() + result.getChanges().getByteCount();
        }
    }

    void close() {
        snapshot.close();
        pages.forEach(Page::deleteFiles);
    }

    private final class Page {
        final ByteString startKey;
        ByteString endKey;

        @Nullable
        RaftSnapshotPage result;
        /** Finite while its export runs. */
        long deadlineMs = Long.MAX_VALUE;

        Page(ByteString startKey, ByteString endKey) {
            this.startKey = startKey;
            this.endKey = endKey;
        }

        boolean isStoreFile() {
            return result != null && result.getIsStoreFile();
        }

        boolean hasFile(long id) {
            return result != null && result.hasFile() && result.getFile().getId() == id;
        }

        void startExport() {
            deadlineMs = host.getNowMs() + EXPORT_TIMEOUT_MS;
            splitAt(Objects.requireNonNull(splitKeys.higher(startKey)));
            StoreFiles files = splitFiles;
            if (files == null || remainingFallbackPageCount > 0) {
                remainingFallbackPageCount = Math.max(0, remainingFallbackPageCount - 1);
                exportRows();
            } else {
                // The export of the rows finds and reports a row that this check rejects.
                files.exportFiles(getRange(), group.getApplier().createRowCheck(), this::onFilesExported);
            }
        }

        void deleteFiles() {
            if (result != null && result.hasFile()) {
                host.transfers.getFiles().deleteExport(result.getFile().getId());
            }
            if (result != null && result.hasChanges()) {
                host.transfers.getFiles().deleteExport(result.getChanges().getId());
            }
        }

        private void onFilesExported(StoreFiles.@Nullable Export export) {
            if (export != null) {
                RaftSnapshotPage.Builder page = RaftSnapshotPage.newBuilder()
                        .setIsStoreFile(true)
                        .setFile(export.base())
                        .setRowByteCount(export.rowByteCount());
                completeExport(export.changes() == null ? page : page.setChanges(export.changes()));
            } else if (pages.contains(this)) {
                exportRows();
            }
        }

        private void exportRows() {
            RowCheck check = group.getApplier().createRowCheck();
            boolean[] isIntact = {true};
            RowCheck recordingCheck = (key, value) -> isIntact[0] &= check.checkRow(key, value);
            snapshot.exportTable(
                    List.of(getRange()), 0, new byte[0], host.budget.tableBytes(), recordingCheck, export -> {
                        onRowsExported(export);
                        if (!isIntact[0]) {
                            group.getApplier().reportDamagedRow();
                        }
                    });
        }

        private void onRowsExported(TableExport export) {
            if (export.failed()) {
                deadlineMs = Long.MAX_VALUE;
                lastExportFailed = true;
                return;
            }
            if (export.nextKey() != null && pages.contains(this)) {
                splitAt(ByteString.copyFrom(export.nextKey()));
            }
            RaftSnapshotPage.Builder page = RaftSnapshotPage.newBuilder().setRowByteCount(export.rowByteCount());
            completeExport(export.table() == null ? page : page.setFile(export.table()));
        }

        /** If {@code key} lies within this page, ends it there and adds a page for the remainder. */
        private void splitAt(ByteString key) {
            if (ByteString.unsignedLexicographicalComparator().compare(key, endKey) < 0) {
                pages.add(pages.indexOf(this) + 1, new Page(key, endKey));
                endKey = key;
            }
        }

        private void completeExport(RaftSnapshotPage.Builder page) {
            result = page.setStartKey(startKey).setEndKey(endKey).build();
            deadlineMs = Long.MAX_VALUE;
            if (pages.contains(this)) {
                lastExportFailed = false;
                startExports();
                onPageReady.run();
            } else {
                deleteFiles();
            }
        }

        private KeyRange getRange() {
            return new KeyRange(startKey.toByteArray(), endKey.toByteArray());
        }
    }
}
