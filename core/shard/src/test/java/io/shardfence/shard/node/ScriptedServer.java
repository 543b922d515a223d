package io.shardfence.shard.node;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakeSavedRows;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.shard.backup.BackupWork;
import io.shardfence.shard.context.JobSecrets;
import io.shardfence.shard.context.ReportBatcher;
import io.shardfence.shard.context.ShardDirectory;
import io.shardfence.shard.copy.CopyScheduler;
import io.shardfence.shard.load.TableBuilds;
import io.shardfence.shard.request.ClientReplies;
import io.shardfence.shard.request.PendingOperation;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.transfer.Pacer;
import io.shardfence.transfer.TableTransfers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The context of server 1, whose messages a test takes. Node {@link #PEER} stands for everyone else. */
public final class ScriptedServer {
    public static final int PEER = 2;
    /** The messages to this node are dropped. */
    static final int UNOBSERVED_NODE = 99;

    private static final long TIMEOUT_MS = 10_000;

    public final FakeScheduler scheduler = new FakeScheduler(1);
    public final FakeDisk disk = new FakeDisk(scheduler);
    public final FakeStateStore store = new FakeStateStore(disk, scheduler.createProcess());
    public final ServerServices context;
    private final List<Envelope> messages = new ArrayList<>();

    public ScriptedServer() {
        FakeNetwork network = new FakeNetwork(scheduler);
        Environment env = network.connect(1, scheduler.createProcess()).createEnvironment(Tracer.NONE);
        network.connect(PEER, scheduler.createProcess());
        network.addFilter((sender, receiver, lane, message) -> receiver != UNOBSERVED_NODE && messages.add(message));
        ShardInfo.Builder shard = ShardInfo.newBuilder().addReplicas(PEER).addTargetReplicas(PEER);
        Topology topology = Topology.newBuilder()
                .addNodes(NodeInfo.newBuilder().setId(PEER).setRole(NodeRole.NODE_ROLE_COORDINATOR))
                .addShards(shard)
                .addShards(shard.setId(1))
                .build();
        Pacer pacer = new Pacer(env.scheduler());
        TableTransfers transfers = new TableTransfers(env.transferThread(), store.getTableFiles(), pacer);
        pacer.start(rate -> {});
        transfers.start();
        ShardDirectory directory = new ShardDirectory(topology);
        context = new ServerServices(
                env,
                ShardRules.DEFAULT,
                store,
                new FakeSavedRows(new FakeDisk(scheduler), scheduler.createProcess()),
                transfers,
                pacer,
                directory,
                new ReportBatcher(env, directory),
                new ClientReplies(env),
                new BackupWork(env.scheduler()),
                new TableBuilds(env, store, new JobSecrets(env.scheduler())),
                new CopyScheduler(env.scheduler(), pacer, 8));
    }

    /** Sends {@code operation} from {@link #PEER}, which confirms it at once. */
    void sendOperation(ShardReplica shard, Operation operation) {
        PendingOperation pending = new PendingOperation(PEER, operation, scheduler.getNowMs(), 0);
        shard.onOperation(pending);
        context.replies()
                .getWriteGuard()
                .confirmWrites(
                        List.of(pending.getId()), context.replies().getClock().advanceTime());
    }

    /** Removes and returns the messages that match {@code filter}, without waiting. */
    public List<Envelope> drainMessages(Predicate<Envelope> filter) {
        List<Envelope> matching = messages.stream().filter(filter).toList();
        messages.removeIf(filter);
        return matching;
    }

    /** Waits for a message that matches {@code filter}, and removes and returns the oldest one. */
    public Envelope takeMessage(Predicate<Envelope> filter) {
        scheduler.waitUntil(() -> messages.stream().anyMatch(filter), TIMEOUT_MS);
        Envelope message = messages.stream().filter(filter).findFirst().orElseThrow();
        messages.remove(message);
        return message;
    }
}
