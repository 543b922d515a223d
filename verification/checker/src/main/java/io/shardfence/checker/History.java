package io.shardfence.checker;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;

/**
 * What clients sent and got back. Thread-safe.
 *
 * <p>Times in nanoseconds come from one monotonic clock of the recorder, and times in microseconds are cluster times.
 * An event precedes another only if it completed strictly before the other was invoked, so a simulated clock should
 * return a higher value at each reading.
 *
 * <p>If any command, shard ownership or snapshot is recorded, then the initial map and every later ownership change
 * must be recorded too.
 */
public final class History {
    final IntToLongFunction keyPositions;
    final List<CommandAttempt> commandAttempts = new ArrayList<>();
    final List<CommittedChange> changes = new ArrayList<>();
    final List<MapObservation> maps = new ArrayList<>();
    final List<ShardObservation> shardObservations = new ArrayList<>();
    final List<JobObservation> jobObservations = new ArrayList<>();
    final List<MovesObservation> movesObservations = new ArrayList<>();
    final List<SnapshotObservation> snapshots = new ArrayList<>();
    final List<BackupObservation> backups = new ArrayList<>();
    final Set<AtomicPair> pairs = new LinkedHashSet<>();
    final List<AtomicPair.Read> pairReads = new ArrayList<>();
    MapObservation initialMap = new MapObservation(0, List.of());
    long liveSinceNs = Long.MAX_VALUE;

    private final OperationLog operations = new OperationLog();

    /** Creates an empty history in which {@code keyPositions} maps each key to its position. */
    public History(IntToLongFunction keyPositions) {
        this.keyPositions = keyPositions;
    }

    public OperationLog getOperations() {
        return operations;
    }

    /** Records every call, also one that got no reply: it may still have taken effect. */
    public synchronized void recordCommand(CommandAttempt attempt) {
        commandAttempts.add(attempt);
    }

    /** Records the complete map, in ascending order, from which the ownership changes are replayed. */
    public synchronized void recordInitialMap(MapObservation map) {
        initialMap = map;
    }

    /** Records the next entry of the ownership history, in the coordinator's order. */
    public synchronized void recordChange(CommittedChange change) {
        changes.add(change);
    }

    /** Records a map, or a page of one, which must equal the replayed history at its version. */
    public synchronized void recordMap(MapObservation map) {
        maps.add(map);
    }

    /** Records what a shard said that it owns. It is checked if it lies between a stop's OK and that stop's start. */
    public synchronized void recordShardOwnership(
            int shard, long invokeNs, long completeNs, List<PositionRange> ranges) {
        shardObservations.add(ShardObservation.create(shard, invokeNs, completeNs, ranges));
    }

    public synchronized void recordJob(JobObservation observation) {
        jobObservations.add(observation);
    }

    public synchronized void recordMoves(long timeNs, List<Long> moveIds) {
        movesObservations.add(new MovesObservation(timeNs, moveIds));
    }

    public synchronized void declarePair(AtomicPair pair) {
        pairs.add(pair);
    }

    /** Records a read that claims to be one instant. The operation log gets a GET of each key besides. */
    public synchronized void recordPairRead(AtomicPair pair, long firstValue, long secondValue, long invokeNs) {
        pairReads.add(new AtomicPair.Read(pair, firstValue, secondValue, "the read that began at " + invokeNs));
    }

    public synchronized void recordBackup(BackupObservation backup) {
        backups.add(backup);
    }

    public synchronized void recordSnapshot(SnapshotObservation snapshot) {
        snapshots.add(snapshot);
    }

    /**
     * Declares that every group has had a reachable quorum, apart from failovers, from {@code sinceNs} to the end of the
     * history, and that the recorder has waited for its jobs to end. Without this, liveness is not checked.
     */
    public synchronized void expectLiveness(long sinceNs) {
        liveSinceNs = sinceNs;
    }
}
