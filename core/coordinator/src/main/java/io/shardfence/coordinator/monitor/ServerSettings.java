package io.shardfence.coordinator.monitor;

import io.shardfence.protocol.wire.CoordinatorHeartbeat;
import io.shardfence.protocol.wire.Settings;
import org.jspecify.annotations.Nullable;

/** The part of the cluster's settings that servers enforce. */
public final class ServerSettings {
    private ServerSettings() {}

    /** Returns a heartbeat that carries {@code settings}, which are null until the coordinator has applied an entry. */
    public static CoordinatorHeartbeat.Builder createHeartbeat(@Nullable Settings settings) {
        CoordinatorHeartbeat.Builder heartbeat = CoordinatorHeartbeat.newBuilder();
        return settings == null
                ? heartbeat
                : heartbeat
                        .setServerBytesPerSecond(settings.getServerBytesPerSecond())
                        .setLatencyBudgetUs(settings.getLatencyBudgetUs());
    }
}
