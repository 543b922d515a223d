package io.shardfence.coordinator.monitor;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.GroupHealth;
import io.shardfence.protocol.wire.HealthProbe;
import io.shardfence.protocol.wire.HealthProbeReply;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.raft.host.RaftHost;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Has every group's leader probe its members, in rounds that concurrent checks share. See journal/decisions/health-checks.md. */
public final class HealthProber {
    /** Twice the time that a leader gives its members. A check waits for at most two rounds. */
    private static final long ROUND_TIMEOUT_MS = 2_000;

    /** A round writes an entry in every group, so this bounds the load that looping checks cause. */
    private static final long MIN_ROUND_INTERVAL_MS = 250;

    /** A link between followers that was cut this long ago is suspected, and a heartbeat has told the group's leader. */
    private static final long LINK_DETECTION_MS = 1_200;

    private static final long RESEND_INTERVAL_MS = 500;
    private static final int MAX_WAITING_CHECKS = 4_096;
    private static final int MAX_PROBES_PER_TURN = 32;

    private final Environment env;
    private final ShardReports reports;
    private final Supplier<Topology> topology;
    private final Supplier<RaftHost> raftHost;
    private final List<Check> waitingChecks = new ArrayList<>();
    /** By server. */
    private final Int2ObjectLinkedOpenHashMap<HealthProbe.Builder> unsentProbes = new Int2ObjectLinkedOpenHashMap<>();

    private @Nullable Round round;
    private long nextRoundMs = Long.MIN_VALUE;
    private long nextResendMs;

    private record Check(long earliestRoundMs, Consumer<Map<Integer, GroupHealth>> callback) {}

    private record Round(
            long id, long deadlineMs, int shardCount, List<Check> checks, Map<Integer, GroupHealth> results) {}

    public HealthProber(
            Environment env, ShardReports reports, Supplier<Topology> topology, Supplier<RaftHost> raftHost) {
        this.env = env;
        this.reports = reports;
        this.topology = topology;
        this.raftHost = raftHost;
    }

    /**
     * Passes {@code check} the results, by group, of a round that begins after this call. A group whose leader did not
     * answer has none. With {@code needsCurrentLinks}, the round begins only once every earlier cut of a link is detected.
     * Returns false if too many checks wait.
     */
    public boolean submitCheck(boolean needsCurrentLinks, Consumer<Map<Integer, GroupHealth>> check) {
        long earliestRoundMs = env.scheduler().getNowMs() + (needsCurrentLinks ? LINK_DETECTION_MS : 0);
        return waitingChecks.size() < MAX_WAITING_CHECKS && waitingChecks.add(new Check(earliestRoundMs, check));
    }

    /** Returns the members of the coordinator group without a probe, or null unless this node leads it. */
    public @Nullable GroupHealth describeCoordinators() {
        return raftHost.get().describeLedGroups().stream().findFirst().orElse(null);
    }

    public void onReply(HealthProbeReply reply) {
        reply.getGroupsList().forEach(health -> recordHealth(reply.getRoundId(), health));
    }

    private void recordHealth(long roundId, GroupHealth health) {
        if (round != null && round.id() == roundId) {
            round.results().putIfAbsent(health.getGroup(), health);
        }
    }

    public void onTick() {
        long nowMs = env.scheduler().getNowMs();
        Round current = round;
        if (current != null
                && (nowMs >= current.deadlineMs() || current.results().size() > current.shardCount())) {
            round = null;
            current.checks().forEach(check -> check.callback().accept(current.results()));
        } else if (current != null && nowMs >= nextResendMs) {
            sendProbes(current, true);
        }
        Predicate<Check> isDue = check -> nowMs >= check.earliestRoundMs();
        if (round == null && nowMs >= nextRoundMs && waitingChecks.stream().anyMatch(isDue)) {
            nextRoundMs = nowMs + MIN_ROUND_INTERVAL_MS;
            round = new Round(
                    env.random().nextLong(),
                    nowMs + ROUND_TIMEOUT_MS,
                    topology.get().getShardsCount(),
                    waitingChecks.stream().filter(isDue).toList(),
                    new TreeMap<>());
            waitingChecks.removeIf(isDue);
            sendProbes(round, false);
        }
    }

    private void sendProbes(Round current, boolean isResend) {
        nextResendMs = env.scheduler().getNowMs() + RESEND_INTERVAL_MS;
        if (!current.results().containsKey(Groups.COORDINATOR)) {
            raftHost.get().probeMembers(Groups.COORDINATOR, health -> recordHealth(current.id(), health));
        }
        unsentProbes.clear();
        for (int shard = 0; shard < current.shardCount(); shard++) {
            if (current.results().containsKey(shard)) {
                continue;
            }
            int leaderNode = reports.getLeaderNode(shard);
            List<Integer> nodes =
                    leaderNode == 0 || isResend ? Topologies.listReplicas(topology.get(), shard) : List.of(leaderNode);
            for (int node : nodes) {
                unsentProbes
                        .computeIfAbsent(
                                node, unused -> HealthProbe.newBuilder().setRoundId(current.id()))
                        .addShards(shard);
            }
        }
        sendQueuedProbes();
    }

    private void sendQueuedProbes() {
        for (int count = 0; count < MAX_PROBES_PER_TURN && !unsentProbes.isEmpty(); count++) {
            env.network()
                    .send(
                            unsentProbes.firstIntKey(),
                            Lane.CONTROL,
                            Envelope.newBuilder()
                                    .setHealthProbe(unsentProbes.removeFirst())
                                    .build());
        }
        if (!unsentProbes.isEmpty()) {
            env.scheduler().schedule(1, this::sendQueuedProbes);
        }
    }
}
