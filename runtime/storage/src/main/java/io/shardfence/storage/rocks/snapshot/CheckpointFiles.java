package io.shardfence.storage.rocks.snapshot;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreFiles;
import io.shardfence.storage.rocks.database.StateDatabase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exports the files of one of the {@link Checkpoints}. After any error the caller exports rows, which also reports damage to the store. */
final class CheckpointFiles implements StoreFiles {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointFiles.class);
    /** Of the store's full table files. */
    private static final int MIN_BASE_DIVISOR = 16;

    private final RocksSnapshot.Context context;
    private final Path directory;
    private final KeyRange range;
    private final CompletableFuture<Optional<CheckpointLayout>> layout = new CompletableFuture<>();
    private volatile boolean closed;

    CheckpointFiles(RocksSnapshot.Context context, Path directory, KeyRange range) {
        this.context = context;
        this.directory = directory;
        this.range = range;
    }

    /** Runs on the checkpointer thread, once the checkpoint is complete or has failed. Earlier calls wait for it. */
    void loadLayout() {
        StateDatabase database = context.database();
        try {
            layout.complete(Optional.of(CheckpointLayout.readLayout(
                    directory,
                    database.checkpointOptions,
                    range,
                    database.sizes.getTableFileBytes() / MIN_BASE_DIVISOR)));
        } catch (RocksDBException e) {
            LOG.warn(
                    "cannot list the files of the checkpoint {}, so its rows are exported: {}",
                    directory,
                    e.getMessage());
            layout.complete(Optional.empty());
        }
    }

    @Override
    public void listSplitKeys(Consumer<List<byte[]>> onKeys) {
        submitWithLayout(found -> {
            List<byte[]> keys = found.map(CheckpointLayout::listSplitKeys).orElse(List.of());
            context.threads().runOnLogicThread(() -> {
                if (!closed) {
                    onKeys.accept(keys);
                }
            });
        });
    }

    @Override
    public void exportFiles(KeyRange part, RowCheck check, Consumer<@Nullable Export> onExport) {
        submitWithLayout(found -> {
            StoreFileExport export = new StoreFileExport(context, part, check);
            boolean succeeded = !closed && found.isPresent() && runExport(export, found.orElseThrow());
            context.threads().runOnLogicThread(() -> {
                if (succeeded && !closed) {
                    onExport.accept(export.publishFiles());
                    return;
                }
                context.threads().exporters.submit(export::discardFiles);
                if (!closed) {
                    onExport.accept(null);
                }
            });
        });
    }

    void close() {
        closed = true;
    }

    private boolean runExport(StoreFileExport export, CheckpointLayout found) {
        try {
            return export.writeFiles(found);
        } catch (RocksDBException | IOException | UncheckedIOException e) {
            // A checkpoint is deleted if it takes too much space.
            if (!closed && directory.toFile().exists()) {
                LOG.warn(
                        "cannot send a file of the checkpoint {}, so its rows are exported: {}",
                        directory,
                        e.getMessage());
            }
            return false;
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Submitting throws nothing.
    private void submitWithLayout(Consumer<Optional<CheckpointLayout>> task) {
        layout.thenAccept(found -> context.threads().exporters.submit(() -> task.accept(found)));
    }
}
