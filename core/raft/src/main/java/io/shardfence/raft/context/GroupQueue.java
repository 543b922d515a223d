package io.shardfence.raft.context;

import io.shardfence.raft.host.RaftGroup;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.function.Consumer;

/** A first-in, first-out queue that holds each group at most once, and skips closed ones. */
final class GroupQueue {
    private final Int2ObjectLinkedOpenHashMap<RaftGroup> groups = new Int2ObjectLinkedOpenHashMap<>();

    void add(RaftGroup group) {
        if (!group.isClosed()) {
            groups.put(group.id, group);
        }
    }

    boolean isEmpty() {
        return groups.isEmpty();
    }

    void visitFirst(Consumer<RaftGroup> visitor) {
        RaftGroup group = groups.removeFirst();
        if (!group.isClosed()) {
            visitor.accept(group);
        }
    }

    /** Removes and visits the present groups. Those that {@code visitor} adds again stay for the next call. */
    void drain(Consumer<RaftGroup> visitor) {
        for (int remaining = groups.size(); remaining > 0; remaining--) {
            visitFirst(visitor);
        }
    }
}
