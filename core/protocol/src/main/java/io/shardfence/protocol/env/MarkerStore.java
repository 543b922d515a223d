package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.VolumeMarker;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The file by which a snapshot of a node's volume identifies itself. */
public interface MarkerStore {
    /** Returns null if there is no marker, and an {@code outdated} one if it is unreadable. */
    @Nullable
    VolumeMarker loadMarker();

    /**
     * Replaces the marker atomically, or deletes it if {@code marker} is null. {@code callback} runs on the logic thread, with true if
     * the change is durable. One call runs at a time.
     */
    void saveMarker(@Nullable VolumeMarker marker, Consumer<Boolean> callback);
}
