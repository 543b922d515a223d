package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.OperationKind;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Makes operations that share a key take effect in the order in which they were added. For each key it releases one operation at a
 * time, or any number that have the same {@link Sharing}. All queues have the same order, so
 * operations with several keys cannot deadlock.
 */
public final class KeyQueues<T extends KeyQueues.Member> {
    private final Map<ByteString, KeyQueue> queues = new LinkedHashMap<>();
    private final Consumer<T> onRelease;

    /** The operations that may run together with others of their own kind. */
    public enum Sharing {
        NONE,
        /** {@link ClusterClient} keeps unconditional SETs in order by itself. */
        SETS,
        /** Increments leave the same row in any order. */
        INCREMENTS;

        public static Sharing forKind(OperationKind kind) {
            return kind == OperationKind.OPERATION_KIND_SET ? SETS : NONE;
        }
    }

    /** An operation that can be queued once. */
    public abstract static class Member {
        final List<ByteString> keys;
        final Sharing sharing;
        int blockedKeyCount;

        /** {@code keys} are distinct. */
        protected Member(Sharing sharing, List<ByteString> keys) {
            this.keys = keys;
            this.sharing = sharing;
            this.blockedKeyCount = keys.size();
        }

        protected boolean holdsKeys() {
            return !keys.isEmpty() && blockedKeyCount == 0;
        }
    }

    private final class KeyQueue {
        final ArrayDeque<T> waiting = new ArrayDeque<>(1);
        int holderCount;
        Sharing holderSharing = Sharing.NONE;

        void grantKey() {
            while (!waiting.isEmpty()
                    && (holderCount == 0
                            || (holderSharing != Sharing.NONE && waiting.element().sharing == holderSharing))) {
                T operation = waiting.remove();
                holderCount++;
                holderSharing = operation.sharing;
                if (--operation.blockedKeyCount == 0) {
                    onRelease.accept(operation);
                }
            }
        }
    }

    /** {@code onRelease} runs within the calls of this class. It must not add or finish an operation. */
    public KeyQueues(Consumer<T> onRelease) {
        this.onRelease = onRelease;
    }

    public void addOperation(T operation) {
        for (ByteString key : operation.keys) {
            KeyQueue queue = queues.computeIfAbsent(key, unused -> new KeyQueue());
            queue.waiting.add(operation);
            queue.grantKey();
        }
    }

    /** {@code operation} must have been released. */
    public void finishOperation(T operation) {
        for (ByteString key : operation.keys) {
            KeyQueue queue = getQueue(key);
            queue.holderCount--;
            queue.grantKey();
            if (queue.holderCount == 0) {
                queues.remove(key);
            }
        }
    }

    public boolean hasKey(ByteString key) {
        return queues.containsKey(key);
    }

    /** Returns the operations that wait for {@code key}, which a released operation holds. */
    public Stream<T> listWaiting(ByteString key) {
        return getQueue(key).waiting.stream();
    }

    /** Returns whether only one operation holds {@code key}. */
    public boolean hasOneHolder(ByteString key) {
        return getQueue(key).holderCount == 1;
    }

    /** Removes the first {@code count} waiting operations, which have only this key. Its one holder runs them, and shares the key with no other. */
    public void absorbWaiting(ByteString key, int count) {
        KeyQueue queue = getQueue(key);
        queue.holderSharing = Sharing.NONE;
        for (int index = 0; index < count; index++) {
            queue.waiting.remove();
        }
    }

    /** Undoes {@link #absorbWaiting}. */
    public void restoreWaiting(ByteString key, List<T> operations) {
        for (int index = operations.size() - 1; index >= 0; index--) {
            getQueue(key).waiting.addFirst(operations.get(index));
        }
    }

    private KeyQueue getQueue(ByteString key) {
        return Objects.requireNonNull(queues.get(key));
    }
}
