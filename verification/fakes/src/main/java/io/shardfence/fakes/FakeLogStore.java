package io.shardfence.fakes;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.LogStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** A {@link LogStore} on a {@link FakeDisk}. Like the real one, it runs one fsync at a time for all waiting callers. */
public final class FakeLogStore implements LogStore {
    private final FakeDisk disk;
    private final FakeProcess process;
    private final LogImage image;
    private final List<Runnable> waitingCallbacks = new ArrayList<>();
    private boolean syncRunning;
    private int erasureCount;
    private int secondSyncRequestCount;

    /** Recovers from {@code disk}, whose previous process must have crashed. */
    public FakeLogStore(FakeDisk disk, FakeProcess process) {
        this.disk = disk;
        this.process = process;
        disk.mount(process);
        image = disk.copyDurableLog();
        disk.getSpace().setLogByteCount(image::getByteCount);
    }

    @Override
    public List<RecoveredLog> recover() {
        return image.listLogs();
    }

    /** The image has no bytes of discarded entries, so this only counts the call. */
    @Override
    public void eraseDiscardedEntries() {
        erasureCount++;
    }

    public int getErasureCount() {
        return erasureCount;
    }

    @Override
    public void append(int group, long index, long term, ByteString payload) {
        write(target -> target.append(group, index, term, payload));
    }

    @Override
    public void saveMetadata(int group, ByteString metadata) {
        write(target -> target.saveMetadata(group, metadata));
    }

    @Override
    public void reset(int group, long nextIndex) {
        write(target -> target.reset(group, nextIndex));
    }

    @Override
    public void compact(int group, long firstIndex) {
        image.compact(group, firstIndex);
        long durableFirstIndex = firstIndex - disk.drawRetainedEntryCount();
        disk.bufferLogWrite(process, target -> target.compact(group, durableFirstIndex));
    }

    @Override
    public void removeGroup(int group) {
        write(target -> target.removeGroup(group));
    }

    @Override
    public ByteString read(int group, long index) {
        disk.checkReadable(process);
        return image.read(group, index);
    }

    @Override
    public void readEntries(int group, long firstIndex, int maxBytes, Consumer<List<ByteString>> onPayloads) {
        disk.checkReadable(process);
        List<ByteString> payloads = image.readEntries(group, firstIndex, maxBytes);
        disk.scheduleRead(process, () -> onPayloads.accept(payloads));
    }

    @Override
    public long getPayloadByteCount(int group, long firstIndex, long endIndex) {
        return LongStream.range(firstIndex, endIndex)
                .map(index -> image.read(group, index).size())
                .sum();
    }

    @Override
    public long getByteCount() {
        return image.getByteCount();
    }

    /** The delay of a fake commit does not depend on other I/O. */
    @Override
    public void setCommitListener(LongConsumer listener) {}

    /** The fake never copies entries, so its oldest entry holds all later space. */
    @Override
    public void setByteLimit(long byteCount) {}

    @Override
    public long findLastExcessIndex(int group, long byteCount) {
        return image.findLastExcessIndex(group, byteCount);
    }

    /** The fake disk damages no synced entry, so this only counts the call. */
    @Override
    public void requestSecondSync() {
        secondSyncRequestCount++;
    }

    public int getSecondSyncRequestCount() {
        return secondSyncRequestCount;
    }

    @Override
    public void sync(Runnable onDurable) {
        waitingCallbacks.add(onDurable);
        startSync();
    }

    private void write(Consumer<LogImage> write) {
        write.accept(image);
        disk.bufferLogWrite(process, write);
    }

    private void startSync() {
        if (syncRunning || waitingCallbacks.isEmpty()) {
            return;
        }
        syncRunning = true;
        List<Runnable> callbacks = List.copyOf(waitingCallbacks);
        waitingCallbacks.clear();
        disk.syncLog(process, () -> {
            syncRunning = false;
            startSync();
            callbacks.forEach(Runnable::run);
        });
    }
}
