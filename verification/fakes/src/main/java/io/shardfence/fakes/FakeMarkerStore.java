package io.shardfence.fakes;

import io.shardfence.protocol.env.MarkerStore;
import io.shardfence.protocol.wire.VolumeMarker;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The marker on a {@link FakeDisk}. A change takes one sync to reach the disk, and another until it is reported. */
public record FakeMarkerStore(FakeDisk disk, FakeProcess process) implements MarkerStore {
    @Override
    public @Nullable VolumeMarker loadMarker() {
        return disk.getMarker();
    }

    @Override
    public void saveMarker(@Nullable VolumeMarker marker, Consumer<Boolean> callback) {
        disk.scheduleTableOperation(process, () -> {
            boolean fits = marker == null || !disk.getSpace().isFull();
            if (fits) {
                disk.setMarker(marker);
            }
            disk.scheduleTableOperation(process, () -> callback.accept(fits));
        });
    }
}
