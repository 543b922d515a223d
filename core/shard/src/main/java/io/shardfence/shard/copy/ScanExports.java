package io.shardfence.shard.copy;

import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.ExportStep;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.shard.state.Copy;
import io.shardfence.shard.state.CopySource;
import io.shardfence.shard.state.ShardProbe;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one copy's scan that are being exported, in the order of their rows. A large copy is divided at positions that its
 * chunks' samples suggest, so that several cores and replicas export it. If an export fails, or reaches its size limit before such
 * a position, its rest is exported when the earlier batches have been sent, and the later batches wait. See journal/decisions/parallel-exports.md.
 */
final class ScanExports {
    /** Of the size limit. The rest allows for the error of the samples. */
    private static final double PLANNED_SIZE_SHARE = 0.75;

    private final CopyContext server;
    private final Copy copy;
    private final ExportDelegator delegator;
    private final Supplier<CopySource> sourceFactory;
    private final Listener listener;
    private final ArrayDeque<Part> parts = new ArrayDeque<>();

    interface Listener {
        /** Returns the cursor after the batches that were sent. */
        CopyCursor getCursor();

        /** {@code batch} begins at {@link #getCursor}. {@code exporterNode} is 0 unless a follower has built it. */
        void onBatch(CopyBatch batch, int exporterNode, Runnable release);

        void onExportFailed(int exporterNode, boolean needsBackoff);

        /** Follows the other calls. */
        void onExportEnded();
    }

    ScanExports(
            CopyContext server,
            Copy copy,
            ExportDelegator delegator,
            Supplier<CopySource> sourceFactory,
            Listener listener) {
        this.server = server;
        this.copy = copy;
        this.delegator = delegator;
        this.sourceFactory = sourceFactory;
        this.listener = listener;
    }

    boolean isEmpty() {
        return parts.isEmpty();
    }

    /** Returns whether the exports in progress wait for one that has not begun. */
    boolean hasMissingPart() {
        return !parts.isEmpty() && !beginsAtCursor(parts.getFirst());
    }

    /** Returns whether it is known where another export would begin. */
    boolean canStartExport(boolean isParallel) {
        return parts.isEmpty()
                || hasMissingPart()
                || (isParallel && parts.getLast().step.hasEnd());
    }

    /** {@link #canStartExport} must hold. {@code releaseReservation} runs when the batch is no longer needed. */
    void startExport(boolean usesTable, boolean isParallel, int maxBytes, Runnable releaseReservation) {
        CopySource source = sourceFactory.get();
        ExportStep.Builder step = ExportStep.newBuilder()
                .setFrom(listener.getCursor())
                .setMaxBytes(maxBytes)
                .setUsesTable(usesTable);
        boolean isMissingPart = hasMissingPart();
        if (isMissingPart) {
            step.setEnd(parts.getFirst().step.getFrom().getScanCursor());
        } else if (isParallel && step.getFrom().hasScanCursor()) {
            // The first batch is alone, because it decides the change count of all later cursors.
            RowCursor start = parts.isEmpty()
                    ? step.getFrom().getScanCursor()
                    : parts.getLast().step.getEnd();
            step.getFromBuilder().setScanCursor(start);
            RowCursor end = source.estimateScanEnd(start, (long) (PLANNED_SIZE_SHARE * maxBytes));
            if (end != null && source.estimateScanEnd(start, maxBytes) != null) {
                step.setEnd(end);
            }
        }
        Part part = new Part(step.build(), source, delegator.openExport(usesTable), releaseReservation);
        if (isMissingPart) {
            parts.addFirst(part);
        } else {
            parts.addLast(part);
        }
        if (parts.size() > 1) {
            server.env()
                    .tracer()
                    .hitProbe(isMissingPart ? ShardProbe.MISSING_PART_EXPORTED : ShardProbe.EXPORTED_IN_PARALLEL);
        }
        part.export.buildBatch(copy, source, part.step, batch -> onResult(part, batch));
    }

    void discardAll() {
        while (!parts.isEmpty()) {
            discardPart(parts.removeFirst());
        }
    }

    private void discardPart(Part part) {
        part.source.cancelBuild();
        part.release();
        if (part.batch != null && part.batch.hasTable()) {
            server.tableFiles().deleteExport(part.batch.getTable().getId());
        }
    }

    private void onResult(Part part, @Nullable CopyBatch batch) {
        part.batch = batch;
        if (batch == null) {
            parts.remove(part);
            discardPart(part);
            listener.onExportFailed(part.export.getFollowerNode(), part.export.needsBackoff());
        }
        for (Part first; (first = parts.peekFirst()) != null && first.batch != null && beginsAtCursor(first); ) {
            parts.removeFirst();
            listener.onBatch(
                    CopySource.continueAt(listener.getCursor(), first.batch),
                    first.export.getFollowerNode(),
                    first::release);
        }
        listener.onExportEnded();
    }

    private boolean beginsAtCursor(Part part) {
        return part.step.getFrom().getScanCursor().equals(listener.getCursor().getScanCursor());
    }

    private static final class Part {
        final ExportStep step;
        final CopySource source;
        final ExportDelegator.Export export;
        final Runnable releaseReservation;

        @Nullable
        CopyBatch batch;

        Part(ExportStep step, CopySource source, ExportDelegator.Export export, Runnable releaseReservation) {
            this.step = step;
            this.source = source;
            this.export = export;
            this.releaseReservation = releaseReservation;
        }

        void release() {
            export.close();
            releaseReservation.run();
        }
    }
}
