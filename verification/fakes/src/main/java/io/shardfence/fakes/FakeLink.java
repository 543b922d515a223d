package io.shardfence.fakes;

import io.shardfence.protocol.env.Lane;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One direction between two addresses. */
final class FakeLink {
    final int sender;
    final int receiver;

    @Nullable
    LinkProfile profile;

    int blockCount;
    boolean hintPending;

    private final Map<Lane, FakeLane> lanes = new EnumMap<>(Lane.class);

    FakeLink(int sender, int receiver, FakeScheduler scheduler) {
        this.sender = sender;
        this.receiver = receiver;
        for (Lane lane : Lane.values()) {
            lanes.put(lane, new FakeLane(scheduler));
        }
    }

    FakeLane getLane(Lane lane) {
        return Objects.requireNonNull(lanes.get(lane));
    }

    void flushBacklogs() {
        lanes.values().forEach(FakeLane::flushBacklog);
    }
}
