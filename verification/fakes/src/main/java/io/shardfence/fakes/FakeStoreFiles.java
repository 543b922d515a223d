package io.shardfence.fakes;

import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.RowCheck;
import io.shardfence.protocol.env.StoreFiles;
import io.shardfence.protocol.wire.TableFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The files of a {@link FakeStateStore}'s checkpoint. Each export makes up a base with missing, outdated and deleted rows. */
record FakeStoreFiles(
        FakeStateStore store, KeyRange range, StateImage image, RandomGenerator random, BooleanSupplier isClosed)
        implements StoreFiles {
    private static final int MIN_FILE_BYTES = 512;
    /** One range in this many cannot be sent as a file. */
    private static final int FALLBACK_ODDS = 8;
    /** One row in this many has each of the three kinds of change, so that about a tenth is in the upper levels, as in the real store. */
    private static final int CHANGE_ODDS = 32;

    private static final int MAX_FILE_COUNT = 64;
    private static final byte[] OUTDATED_VALUE = {'o', 'l', 'd'};

    @Override
    public void listSplitKeys(Consumer<List<byte[]>> onKeys) {
        List<byte[]> keys = new ArrayList<>();
        long[] byteCount = {0};
        long fileBytes = getFileBytes();
        image.scan(range.start(), range.end(), (key, value) -> {
            if (byteCount[0] >= fileBytes) {
                keys.add(key);
                byteCount[0] = 0;
            }
            byteCount[0] += key.length + value.length;
            return true;
        });
        store.awaitCheckpoint(() -> scheduleCompletion(List.of(), () -> onKeys.accept(keys)));
    }

    @Override
    public void exportFiles(KeyRange subrange, RowCheck check, Consumer<@Nullable Export> onExport) {
        StateImage[] base = {StateImage.EMPTY};
        StateImage[] changes = {StateImage.EMPTY};
        boolean[] isUsable = {random.nextInt(FALLBACK_ODDS) != 0};
        image.scan(subrange.start(), subrange.end(), (key, value) -> {
            int kind = random.nextInt(CHANGE_ODDS);
            if (kind != 0) {
                base[0] = base[0].put(key, kind == 1 ? OUTDATED_VALUE : value);
            }
            byte[] deletedKey = Arrays.copyOf(key, key.length + 1);
            if (kind <= 1) {
                byte[] readValue = store.applyReadFault(key, value);
                isUsable[0] &= check.checkRow(key, ByteBuffer.wrap(readValue));
                changes[0] = changes[0].put(key, readValue);
            } else if (kind == 2 && subrange.contains(deletedKey) && image.get(deletedKey) == null) {
                base[0] = base[0].put(deletedKey, OUTDATED_VALUE);
                changes[0] = changes[0].put(deletedKey, StateImage.TOMBSTONE);
            }
            return true;
        });
        scheduleCompletion(
                List.of(subrange), () -> onExport.accept(isUsable[0] ? writeFiles(base[0], changes[0]) : null));
    }

    private long getFileBytes() {
        return Math.max(MIN_FILE_BYTES, image.byteCount() / MAX_FILE_COUNT);
    }

    private @Nullable Export writeFiles(StateImage base, StateImage changes) {
        FakeTableFiles files = store.getTableFiles();
        TableFile changesFile = changes.entries().isEmpty() ? null : files.exportRows(changes);
        if (changesFile == null && !changes.entries().isEmpty()) {
            return null;
        }
        TableFile baseFile = base.entries().isEmpty() ? null : files.exportRows(base);
        if (baseFile == null && changesFile != null) {
            files.deleteExport(changesFile.getId());
        }
        return baseFile == null ? null : new Export(baseFile, changesFile, base.byteCount());
    }

    private void scheduleCompletion(List<KeyRange> ranges, Runnable completion) {
        store.scheduleRead(ranges, damage -> {}, () -> {
            if (!isClosed.getAsBoolean()) {
                completion.run();
            }
        });
    }
}
