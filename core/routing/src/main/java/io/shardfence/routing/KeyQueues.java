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
 * time, or any number of unconditional SETs, which {@link ClusterClient} keeps in order. All queues have the same order, so
 * operations with several keys cannot deadlock.
 */
public final class KeyQueues<T extends KeyQueues.Member> {
    private final Map<ByteString, KeyQueue> queues = new LinkedHashMap<>();
    private final Consumer<T> onRelease;

    /** An operation that can be queued once. */
    public abstract static class Member {
        final List<ByteString> keys;
        final boolean isSet;
        int blockedKeyCount;

        /** {@code keys} are distinct. */
        protected Member(OperationKind kind, List<ByteString> keys) {
            this.keys = keys;
            this.isSet = kind == OperationKind.OPERATION_KIND_SET;
            this.blockedKeyCount = keys.size();
        }

        protected boolean holdsKeys() {
            return !keys.isEmpty() && blockedKeyCount == 0;
        }
    }

    private final class KeyQueue {
        final ArrayDeque<T> waiting = new ArrayDeque<>(1);
        int holderCount;
        boolean holdersAreSets;

        void grantKey() {
            while (!waiting.isEmpty() && (holderCount == 0 || (holdersAreSets && waiting.element().isSet))) {
                T operation = waiting.remove();
                holderCount++;
                holdersAreSets = operation.isSet;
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

    /** Removes the first {@code count} waiting operations, which have only this key. Its one holder runs them, and is no longer a SET. */
    public void absorbWaiting(ByteString key, int count) {
        KeyQueue queue = getQueue(key);
        queue.holdersAreSets = false;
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
