package io.shardfence.raft.context;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.function.Consumer;

/** A first-in, first-out queue that holds each group at most once, and skips closed ones. */
final class GroupQueue {
    private final Int2ObjectLinkedOpenHashMap<HostedGroup> groups = new Int2ObjectLinkedOpenHashMap<>();

    void add(HostedGroup group) {
        if (!group.isClosed()) {
            groups.put(group.getId(), group);
        }
    }

    boolean isEmpty() {
        return groups.isEmpty();
    }

    void visitFirst(Consumer<HostedGroup> visitor) {
        HostedGroup group = groups.removeFirst();
        if (!group.isClosed()) {
            visitor.accept(group);
        }
    }

    /** Removes and visits the present groups. Those that {@code visitor} adds again stay for the next call. */
    void drain(Consumer<HostedGroup> visitor) {
        for (int remaining = groups.size(); remaining > 0; remaining--) {
            visitFirst(visitor);
        }
    }
}
