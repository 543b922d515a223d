package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.DriverRecord;
import io.shardfence.protocol.wire.DriverState;
import io.shardfence.protocol.wire.DriverUpdate;
import java.util.LinkedHashMap;
import java.util.Map;

/** Applies the updates of a job's driver records, and those of the leader's timers. */
final class DriverStates {
    private DriverStates() {}

    static DriverState applyUpdate(DriverState state, DriverUpdate update) {
        Map<String, DriverRecord> recordsById = new LinkedHashMap<>();
        if (!update.getReplacesAll()) {
            state.getRecordsList().forEach(earlier -> recordsById.put(earlier.getId(), earlier));
        }
        update.getRemovedIdsList().forEach(recordsById::remove);
        update.getRecordsList().forEach(changed -> recordsById.put(changed.getId(), changed));
        return DriverState.newBuilder()
                .setClockMs(update.getClockMs())
                .addAllRecords(recordsById.values())
                .build();
    }
}
