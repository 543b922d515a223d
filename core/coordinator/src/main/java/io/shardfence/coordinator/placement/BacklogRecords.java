package io.shardfence.coordinator.placement;

import io.shardfence.coordinator.context.DriverRecords;
import io.shardfence.protocol.wire.DriverRecord;
import io.shardfence.protocol.wire.Topology;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a leader passes on of a plan's backlog: for how long its moves have waited while nothing moved, and the servers that were given up
 * as full. The next leader drafts the moves again. Each record's number is the fingerprint of the servers and disks to which it applies.
 */
record BacklogRecords(DriverRecords timers) {
    private static final String IDLE_RECORD = "idle-backlog";
    private static final String FULL_SERVER_PREFIX = "full-server-";

    OptionalLong findIdleMs(PlacementSnapshot snapshot) {
        return timers.findRecord(IDLE_RECORD)
                        .filter(record -> record.getNumber() == computeFingerprint(snapshot))
                        .isPresent()
                ? OptionalLong.of(timers.getElapsedMs(IDLE_RECORD))
                : OptionalLong.empty();
    }

    ReplicaPlan.Backlog restoreBacklog(PlacementSnapshot snapshot) {
        List<DriverRecord> records = timers.listRecords().stream()
                .filter(BacklogRecords::isFullServer)
                .toList();
        if (records.isEmpty() || records.get(0).getNumber() != computeFingerprint(snapshot)) {
            return ReplicaPlan.Backlog.EMPTY;
        }
        Set<Integer> fullServers = new TreeSet<>();
        records.forEach(
                record -> fullServers.add(Integer.parseInt(record.getId().substring(FULL_SERVER_PREFIX.length()))));
        return new ReplicaPlan.Backlog(Map.of(), fullServers, Set.of());
    }

    void recordActivity() {
        timers.removeRecord(IDLE_RECORD);
    }

    void recordPlan(PlacementSnapshot snapshot, ReplicaPlan.Backlog backlog, long idleMs, boolean isActive) {
        boolean isIdle = !backlog.targetsByShard().isEmpty() && !isActive;
        long fingerprint = isIdle || !backlog.fullServers().isEmpty() ? computeFingerprint(snapshot) : 0;
        timers.removeRecords(BacklogRecords::isFullServer);
        backlog.fullServers()
                .forEach(server -> timers.putRecord(DriverRecord.newBuilder()
                        .setId(FULL_SERVER_PREFIX + server)
                        .setNumber(fingerprint)));
        if (!isIdle) {
            recordActivity();
        } else if (timers.startRecord(IDLE_RECORD).getNumber() != fingerprint) {
            timers.putRecord(timers.editRecord(IDLE_RECORD)
                    .setStartMs(timers.getClockMs() - idleMs)
                    .setNumber(fingerprint));
        }
    }

    /** Other servers or disks call for another final placement. The hash code of a message would differ between processes. */
    private static long computeFingerprint(PlacementSnapshot snapshot) {
        Topology topology = snapshot.topology();
        return Objects.hash(
                topology.getShardsCount(),
                snapshot.servers().lost(),
                Topology.newBuilder()
                        .addAllNodes(topology.getNodesList())
                        .addAllDiskSizes(topology.getDiskSizesList())
                        .build()
                        .toByteString());
    }

    private static boolean isFullServer(DriverRecord record) {
        return record.getId().startsWith(FULL_SERVER_PREFIX);
    }
}
