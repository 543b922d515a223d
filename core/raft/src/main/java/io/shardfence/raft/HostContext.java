package io.shardfence.raft;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.transfer.Pacer;
import io.shardfence.transfer.TableTransfers;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The services and counters that all groups of a process share. */
final class HostContext {
    final Environment environment;
    final int nodeId;

    /** See {@link RaftHost#setPausedRebuilds}. */
    Set<Integer> pausedRebuilds = Set.of();

    final Scheduler scheduler;
    final LogStore logStore;
    final StateStore stateStore;
    final StateMachine.Factory machineFactory;
    final RaftOptions options;
    final Int2ObjectLinkedOpenHashMap<RaftGroup> groups = new Int2ObjectLinkedOpenHashMap<>();
    final EntryCache.Budget cacheBudget;
    final RunningClock clock;
    final TurnRunner turns;
    final Outbox outbox;
    final LogSyncer syncer;
    final ReadMonitor reads;
    final SlownessMonitor slowness;
    final PeerMonitor peers;
    final Pacer pacer;
    final TableTransfers transfers;
    final StateFlusher flusher;
    final SoleVoterCheck soleVoter = new SoleVoterCheck(this);
    final ShutdownTokens tokens;
    final WitnessStore witnessStore = new WitnessStore(this);

    /** The start id in the last reply of each commit witness. */
    final Map<Integer, Long> witnessStartIds = new TreeMap<>();

    /** See {@link RaftHost#setWitnessCandidates}. */
    IntFunction<List<Integer>> witnessCandidates = group -> List.of();

    private final long startTimeMs;

    DiskBudget budget;
    long appendedBytes;
    long electionCount;
    boolean shuttingDown;
    /** The present store has damage that no rebuild removes, or damaged stores are kept beside it. */
    boolean storeDamaged;

    @Nullable
    StoreReplacement replacement;
    /** No message is sent or received any more. */
    boolean sealed;

    private boolean outOfSpace;

    HostContext(
            Environment environment,
            LogStore logStore,
            StateStore stateStore,
            StateMachine.Factory machineFactory,
            RaftOptions options) {
        this.environment = environment;
        this.logStore = logStore;
        this.stateStore = stateStore;
        this.machineFactory = machineFactory;
        this.options = options;
        nodeId = environment.nodeId();
        scheduler = environment.scheduler();
        cacheBudget = new EntryCache.Budget(options.limits().cacheBytes());
        clock = new RunningClock(scheduler);
        startTimeMs = clock.getNowMs();
        turns = new TurnRunner(this);
        outbox = new Outbox(this);
        syncer = new LogSyncer(this);
        reads = new ReadMonitor(this);
        slowness = new SlownessMonitor(this);
        peers = new PeerMonitor(this);
        pacer = new Pacer(scheduler);
        transfers = new TableTransfers(
                Objects.requireNonNull(environment.transferThread()), stateStore.getTableFiles(), pacer);
        tokens = new ShutdownTokens(environment.random());
        flusher = new StateFlusher(this);
        budget = computeBudget();
    }

    /** Returns the time for all timeouts, which excludes this process's own pauses. */
    long getNowMs() {
        return clock.getNowMs();
    }

    long getUptimeMs() {
        return getNowMs() - startTimeMs;
    }

    long getHeartbeatIntervalMs() {
        return options.heartbeatIntervalMs() * getTimeFactor();
    }

    long getTickIntervalMs() {
        return getHeartbeatIntervalMs() / RaftHost.TICKS_PER_HEARTBEAT;
    }

    long getFailureTimeoutMs() {
        return options.failureTimeoutMs() * getTimeFactor();
    }

    boolean hasKeptStores() {
        return replacement != null && replacement.hasKeptStores();
    }

    boolean declinesLeadership() {
        return shuttingDown || isDiskHung();
    }

    boolean isDiskHung() {
        return syncer.isDiskHung() || reads.isHung();
    }

    /** Unlike {@link #isDiskHung} it bars no election, because slow compaction can delay the flushes of all replicas. */
    boolean isDiskOrFlushHung() {
        return isDiskHung() || flusher.isHung();
    }

    void hitProbe(RaftProbe probe) {
        environment.tracer().hitProbe(probe);
    }

    boolean isCoordinator() {
        return groups.containsKey(Groups.COORDINATOR);
    }

    /** Returns true from when half of the disk's reserve is used, until all of it is free again. */
    boolean checkOutOfSpace() {
        if (!stateStore.isDiskNearlyFull()) {
            outOfSpace = false;
        } else if (!outOfSpace) {
            DiskUsage usage = stateStore.getDiskUsage();
            outOfSpace = usage.isOutOfSpace();
        }
        return outOfSpace;
    }

    void updateBudget() {
        budget = computeBudget();
        logStore.setByteLimit(budget.liveMemberBytes() + budget.flushBytes());
    }

    private DiskBudget computeBudget() {
        return DiskBudget.compute(options.limits(), stateStore.getDiskUsage(), logStore.getByteCount());
    }

    private int getTimeFactor() {
        return isCoordinator() ? 1 : options.shardTimeoutFactor();
    }
}
