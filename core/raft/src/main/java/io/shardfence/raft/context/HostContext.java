package io.shardfence.raft.context;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.env.DiskUsage;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.raft.RaftOptions;
import io.shardfence.raft.RaftProbe;
import io.shardfence.raft.StateMachine;
import io.shardfence.raft.WitnessRanking;
import io.shardfence.raft.log.EntryCache;
import io.shardfence.raft.log.LogHost;
import io.shardfence.transfer.Pacer;
import io.shardfence.transfer.TableTransfers;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The services and counters that all groups of a process share. Only the logic thread uses it. {@code RaftHost} owns
 * the replicas, and {@link #groups} is a view of them.
 */
public final class HostContext implements LogHost {
    public static final int TICKS_PER_HEARTBEAT = 2;

    public final Environment environment;
    public final int nodeId;

    /** See {@code RaftHost.setPausedRebuilds}. */
    public Set<Integer> pausedRebuilds = Set.of();

    public final Scheduler scheduler;
    public final LogStore logStore;
    public final StateStore stateStore;
    public final StateMachine.Factory machineFactory;
    public final RaftOptions options;
    public final Int2ObjectMap<? extends HostedGroup> groups;
    private final EntryCache.Budget cacheBudget;
    public final RunningClock clock;
    public final TurnRunner turns;
    public final Outbox outbox;
    public final LogSyncer syncer;
    public final ReadMonitor reads;
    public final SlownessMonitor slowness;
    public final PeerMonitor peers;
    public final Pacer pacer;
    public final TableTransfers transfers;
    public final StateFlusher flusher;
    public final SoleVoterCheck soleVoter = new SoleVoterCheck(this);
    public final ShutdownTokens tokens;
    public final LostNodes lostNodes;
    public final WitnessStore witnessStore = new WitnessStore(this);
    public final RecoveryRelay relay = new RecoveryRelay(this);

    /** The start id in the last reply of each commit witness. */
    public final Map<Integer, Long> witnessStartIds = new TreeMap<>();

    /** See {@code RaftHost.setWitnessCandidates}. */
    public WitnessRanking witnessCandidates = group -> List.of();

    private final long startTimeMs;

    public DiskBudget budget;
    public long appendedBytes;
    public long electionCount;
    public boolean shuttingDown;
    /** Whether the present store has damage that no rebuild removes, or damaged stores are kept beside it. */
    public boolean storeDamaged;

    public @Nullable KeptStores keptStores;
    /** Whether this process has ended its Raft traffic, so that it sends and accepts no more messages. */
    public boolean sealed;

    private boolean outOfSpace;

    public HostContext(
            Int2ObjectMap<? extends HostedGroup> groups,
            Environment environment,
            LogStore logStore,
            StateStore stateStore,
            StateMachine.Factory machineFactory,
            RaftOptions options) {
        this.groups = groups;
        this.environment = environment;
        this.logStore = logStore;
        this.stateStore = stateStore;
        this.machineFactory = machineFactory;
        this.options = options;
        nodeId = environment.nodeId();
        lostNodes = new LostNodes(nodeId);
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
    public long getNowMs() {
        return clock.getNowMs();
    }

    public long getUptimeMs() {
        return getNowMs() - startTimeMs;
    }

    long getHeartbeatIntervalMs() {
        return options.heartbeatIntervalMs() * getTimeFactor();
    }

    public long getTickIntervalMs() {
        return getHeartbeatIntervalMs() / TICKS_PER_HEARTBEAT;
    }

    public long getFailureTimeoutMs() {
        return options.failureTimeoutMs() * getTimeFactor();
    }

    public boolean hasKeptStores() {
        return keptStores != null && keptStores.hasKeptStores();
    }

    public boolean declinesLeadership() {
        return shuttingDown || isDiskHung();
    }

    public boolean isDiskHung() {
        return syncer.isDiskHung() || reads.isHung();
    }

    /**
     * Returns whether the disk or a flush of the state store hangs. Unlike {@link #isDiskHung}, this must not bar a
     * replica from an election, because slow compaction can delay the flushes of all replicas at once.
     */
    public boolean isDiskOrFlushHung() {
        return isDiskHung() || flusher.isHung();
    }

    @Override
    public LogStore getLogStore() {
        return logStore;
    }

    @Override
    public EntryCache.Budget getCacheBudget() {
        return cacheBudget;
    }

    @Override
    public void recordAppend(long costBytes) {
        appendedBytes += costBytes;
    }

    @Override
    public void invalidateMembers() {
        peers.invalidateMembers();
    }

    @Override
    public void hitProbe(RaftProbe probe) {
        environment.tracer().hitProbe(probe);
    }

    boolean isCoordinator() {
        return groups.containsKey(Groups.COORDINATOR);
    }

    /** Returns true from when half of the disk's reserve is used, until all of it is free again. */
    public boolean checkOutOfSpace() {
        if (!stateStore.isDiskNearlyFull()) {
            outOfSpace = false;
        } else if (!outOfSpace) {
            DiskUsage usage = stateStore.getDiskUsage();
            outOfSpace = usage.isOutOfSpace();
        }
        return outOfSpace;
    }

    public void updateBudget() {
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
