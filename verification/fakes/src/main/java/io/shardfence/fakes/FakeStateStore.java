package io.shardfence.fakes;

import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.StoreSnapshot;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A {@link StateStore} on a {@link FakeDisk}. It throws where a caller breaks the interface's contract. */
public final class FakeStateStore implements StateStore {
    private static final long EXCHANGE_DELAY_MS = 20;

    private final ArrayDeque<Runnable> unfinishedExchanges = new ArrayDeque<>();
    private final FakeDisk disk;
    private final FakeProcess process;
    private final FakeTableFiles tableFiles;
    private StateImage image;
    private long dirtyByteCount;
    private int openSnapshotCount;
    private int runningScanCount;
    private boolean checkpointRunning;

    /** Recovers from {@code disk}, whose previous process must have crashed. */
    public FakeStateStore(FakeDisk disk, FakeProcess process) {
        this.disk = disk;
        this.process = process;
        disk.mount(process);
        image = disk.getDurableState();
        tableFiles = new FakeTableFiles(process, disk);
    }

    /** Returns an empty store on a disk of its own, for a test that never crashes it. */
    public static FakeStateStore createEmpty(FakeScheduler scheduler) {
        return new FakeStateStore(new FakeDisk(scheduler), scheduler.createProcess());
    }

    @Override
    public FakeTableFiles getTableFiles() {
        return tableFiles;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        disk.checkReadable(process);
        return image.get(key);
    }

    @Override
    public void scan(byte[] start, byte[] end, Visitor visitor) {
        disk.checkReadable(process);
        runningScanCount++;
        try {
            image.scan(start, end, visitor);
        } finally {
            runningScanCount--;
        }
    }

    @Override
    public void put(byte[] key, byte[] value) {
        recordWrite(key.length + value.length);
        image = new StateImage(image.entries().plus(key, value));
    }

    @Override
    public void exchange(byte[] key, byte[] value, ExchangeListener listener) {
        byte[] previousValue = get(key);
        put(key, value);
        if (unfinishedExchanges.isEmpty()) {
            process.schedule(EXCHANGE_DELAY_MS, this::finishExchanges);
        }
        unfinishedExchanges.push(listener.createTask(previousValue));
    }

    /** Runs the newest listener first, because the interface promises no order. */
    @Override
    public void finishExchanges() {
        while (!unfinishedExchanges.isEmpty()) {
            unfinishedExchanges.pop().run();
        }
    }

    @Override
    public void delete(byte[] key) {
        recordWrite(key.length);
        image = new StateImage(image.entries().minus(key));
    }

    @Override
    public void deleteRange(byte[] start, byte[] end) {
        recordWrite(start.length + end.length);
        image.scan(start, end, (key, value) -> {
            image = new StateImage(image.entries().minus(key));
            return true;
        });
    }

    @Override
    public StoreSnapshot openSnapshot() {
        openSnapshotCount++;
        return new Snapshot(image);
    }

    @Override
    public void checkpoint(Runnable onDurable) {
        if (checkpointRunning) {
            throw new IllegalStateException("checkpoint was called while another checkpoint is running");
        }
        checkpointRunning = true;
        dirtyByteCount = 0;
        disk.saveState(process, image, () -> {
            checkpointRunning = false;
            onDurable.run();
        });
    }

    @Override
    public long getDirtyByteCount() {
        return dirtyByteCount;
    }

    @Override
    public boolean isDiskNearlyFull() {
        return disk.isCongested();
    }

    @Override
    public boolean isCongested() {
        return disk.isCongested();
    }

    public int getOpenSnapshotCount() {
        return openSnapshotCount;
    }

    public int getKeyCount() {
        return image.entries().size();
    }

    private void recordWrite(int byteCount) {
        if (runningScanCount > 0) {
            throw new IllegalStateException("a scan's visitor wrote to the store");
        }
        dirtyByteCount += byteCount;
        process.recordStoreWrite();
    }

    private final class Snapshot implements StoreSnapshot {
        private @Nullable StateImage contents;

        Snapshot(StateImage contents) {
            this.contents = contents;
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            return getContents().get(key);
        }

        @Override
        public void scan(byte[] start, byte[] end, Visitor visitor) {
            getContents().scan(start, end, visitor);
        }

        @Override
        public void close() {
            if (contents != null) {
                contents = null;
                openSnapshotCount--;
            }
        }

        private StateImage getContents() {
            if (contents == null) {
                throw new IllegalStateException("a store snapshot was read after close");
            }
            return contents;
        }
    }
}
