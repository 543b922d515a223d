package io.shardfence.backup.repository;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.ChangeConsumer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes the changes of concurrent tasks to one consumer, task after task, and on one thread at a time. The tasks must start in the order
 * of their indexes, and the failure of one must interrupt the others.
 */
final class OrderedOutput {
    /** A task that has buffered more waits for the end of all earlier ones. */
    static final long MAX_BUFFER_BYTES = 4 << 20;

    private static final int CHANGE_OVERHEAD_BYTES = 128;

    private final ChangeConsumer consumer;
    private int finishedTaskCount;

    /** A delete has no value. */
    private record Change(ByteString key, @Nullable ByteString value) {}

    OrderedOutput(ChangeConsumer consumer) {
        this.consumer = consumer;
    }

    private synchronized void awaitEarlierTasks(int taskIndex) throws InterruptedException {
        while (finishedTaskCount < taskIndex) {
            wait();
        }
    }

    private synchronized void countFinishedTask() {
        finishedTaskCount++;
        notifyAll();
    }

    final class TaskBuffer implements ChangeConsumer {
        private final int taskIndex;
        private final List<Change> changes = new ArrayList<>();
        private long byteCount;

        TaskBuffer(int taskIndex) {
            this.taskIndex = taskIndex;
        }

        @Override
        public void acceptRow(ByteString key, ByteString value) throws InterruptedException {
            addChange(new Change(copyBytes(key), copyBytes(value)), key.size() + value.size());
        }

        @Override
        public void acceptDelete(ByteString key) throws InterruptedException {
            addChange(new Change(copyBytes(key), null), key.size());
        }

        void finishTask() throws InterruptedException {
            flushChanges();
            countFinishedTask();
        }

        private void addChange(Change change, int changeBytes) throws InterruptedException {
            changes.add(change);
            byteCount += changeBytes + CHANGE_OVERHEAD_BYTES;
            if (byteCount > MAX_BUFFER_BYTES) {
                flushChanges();
            }
        }

        private void flushChanges() throws InterruptedException {
            awaitEarlierTasks(taskIndex);
            for (Change change : changes) {
                ByteString value = change.value();
                if (value == null) {
                    consumer.acceptDelete(change.key());
                } else {
                    consumer.acceptRow(change.key(), value);
                }
            }
            changes.clear();
            byteCount = 0;
        }
    }

    /** A key or value may share the buffer of its whole block. */
    private static ByteString copyBytes(ByteString bytes) {
        return ByteString.copyFrom(bytes.asReadOnlyByteBuffer());
    }
}
