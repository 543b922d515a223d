package io.shardfence.fakes;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.DamagedStores;
import io.shardfence.protocol.env.KeyRange;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The {@link FakeDisk#getKeptDisk kept stores} of a disk. Their records are readable even if they are corrupt. */
public final class FakeDamagedStores implements DamagedStores {
    private final FakeDisk disk;
    private final FakeProcess process;
    private final Consumer<FakeDisk> restartOnDisk;

    /** {@code restartOnDisk} starts another process, after this one has crashed. */
    public FakeDamagedStores(FakeDisk disk, FakeProcess process, Consumer<FakeDisk> restartOnDisk) {
        this.disk = disk;
        this.process = process;
        this.restartOnDisk = restartOnDisk;
    }

    @Override
    public boolean hasKeptStores() {
        return disk.getKeptDisk() != null;
    }

    @Override
    public Records readRecords(KeyRange stateRange) {
        FakeDisk kept = getKeptDisk();
        Map<Integer, ByteString> metadata = new TreeMap<>();
        Map<Integer, LogEnd> logEnds = new TreeMap<>();
        kept.copyDurableLog().listLogs().forEach(log -> {
            metadata.put(log.group(), log.metadata());
            int entryCount = log.terms().length;
            if (!kept.isLogEndUnreadable()) {
                logEnds.put(
                        log.group(),
                        new LogEnd(
                                log.firstIndex() + entryCount - 1, entryCount == 0 ? 0 : log.terms()[entryCount - 1]));
            }
        });
        Map<ByteString, ByteString> values = new HashMap<>();
        kept.getStateHistory().getDurableImage().scan(stateRange.start(), stateRange.end(), (key, value) -> {
            values.put(ByteString.copyFrom(key), ByteString.copyFrom(value));
            return true;
        });
        return new Records(metadata, logEnds, values);
    }

    @Override
    public void verifyKeptStores(KeyRange stateRange, Consumer<Records> onIntact, Runnable onEnd) {
        disk.scheduleRead(process, () -> {
            if (hasKeptStores() && !getKeptDisk().isCorrupt()) {
                onIntact.accept(readRecords(stateRange));
            }
            onEnd.run();
        });
    }

    @Override
    public void preventDeletion() {
        disk.preventDeletionOfKeptDisk();
    }

    @Override
    public void releaseKeptStores(Runnable onReleased) {
        disk.releaseKeptDisk();
        disk.setHasDiscardedStores(disk.getArchivedDisk() == null);
        disk.scheduleTableOperation(process, onReleased);
    }

    @Override
    public void deleteDiscardedStores() {
        disk.setHasDiscardedStores(false);
    }

    @Override
    public void archiveDiscardedStores() {
        disk.archiveDiscardedStores();
    }

    @Override
    public void restartWithKeptStores() {
        process.crash();
        restartOnDisk.accept(getKeptDisk());
    }

    @Override
    public void restartWithEmptyStores() {
        process.crash();
        FakeDisk emptyDisk = disk.createEmptyDisk();
        emptyDisk.setHasDiscardedStores(true);
        restartOnDisk.accept(emptyDisk);
    }

    @Override
    public void deleteStoresAndRestart() {
        process.crash();
        restartOnDisk.accept(disk.createEmptyDisk());
    }

    private FakeDisk getKeptDisk() {
        return Objects.requireNonNull(disk.getKeptDisk());
    }
}
