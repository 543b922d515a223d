package io.shardfence.server.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.shardfence.protocol.wire.Command;
import io.shardfence.server.node.Listener;
import io.shardfence.server.node.ListenerSecurity;
import io.shardfence.server.node.NodeContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** The HTTP listener of a coordinator or server. It runs on the node's event loop. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class HttpServer implements Listener {
    private final Router router;
    private final Set<HttpConnection> connections = new LinkedHashSet<>();
    private final HttpConnections limits;
    private final Channel serverChannel;
    private @Nullable Runnable onDrained;

    private HttpServer(NodeContext context, Router router, HttpConnections limits) {
        this.limits = limits;
        this.router = router;
        serverChannel = context.bind(context.node().httpPort(), ListenerSecurity::httpSslContext, channel -> {
            // HttpConnections enforces this port's share of the sockets.
            context.runtime().getSocketBudget().admitChannel(channel);
            acceptConnection(channel);
        });
    }

    /** Opens the node's HTTP port. It blocks, so it must not run on the event loop. */
    public static Listener start(NodeContext context, CommandRunner commandRunner) {
        HttpConnections limits = new HttpConnections(
                context.runtime().getMemoryBudget(),
                context.runtime().getEnvironment().scheduler()::getNowMs,
                context.runtime().getSocketBudget().getLimits().getMaxHttpConnectionCount());
        // Encoding a page would delay a stop. The gates bound the queues of the encoders.
        ThreadFactory threads = new DefaultThreadFactory("http-worker", true);
        QueryGates gates = QueryGates.create(
                context.runtime().getEventLoop(), () -> Executors.newSingleThreadExecutor(threads), limits);
        AuditOutbox outbox = new AuditOutbox(context, Executors.newSingleThreadExecutor(threads));
        List<Command> savedBackupCommands = new ArrayList<>();
        for (Command command : outbox.readSavedCommands()) {
            if (command.hasBeginBackupOperation() || command.hasEndBackupOperation()) {
                savedBackupCommands.add(command);
            } else {
                context.runtime().execute(() -> outbox.sendCommand(command, () -> {}));
            }
        }

        Executor backupExecutor = Executors.newCachedThreadPool(threads);
        BackupOperationLog backupLog = new BackupOperationLog(
                context.node().id(),
                context.runtime(),
                context.runtime().getEnvironment().scheduler()::getNowMs,
                outbox,
                savedBackupCommands);
        NodeHandlers nodeHandlers = new NodeHandlers(context, outbox);
        List<Route> routes = new ArrayList<>();
        ListenerSecurity security = context.security();
        routes.addAll(new AdminHandlers(
                        context.client(),
                        nodeHandlers::getWaitingGroups,
                        gates,
                        () -> context.topology().get().getNodesList(),
                        hash -> security != null && security.getAuthenticator().isFileSecretHash(hash),
                        context.runtime())
                .createRoutes());
        routes.add(new ShardChunksHandler(context.client(), gates.large()).createRoute());
        routes.addAll(nodeHandlers.createRoutes());
        routes.add(new LostNodesHandler(context).createRoute());
        routes.addAll(
                new BackupHandlers(context.clusterFile(), backupExecutor, commandRunner, backupLog).createRoutes());
        routes.addAll(new MetricsHandler(context, gates.small()).createRoutes());
        routes.addAll(StaticHandlers.createRoutes(gates.small()));
        routes.add(new CredentialsHandler(context, outbox, Executors.newSingleThreadExecutor(threads)).createRoute());
        if (security != null) {
            FailedLoginReporter reporter = new FailedLoginReporter(
                    context.runtime().getEnvironment().scheduler(),
                    context.node().name(),
                    security.getAuthenticator().getFailedLogins(),
                    outbox::sendCommand);
            context.runtime().execute(reporter::reportFailures);
        }
        RequestGuard guard = new RequestGuard(
                context.clusterFile().clusterId(),
                context.node().host(),
                security == null ? null : security.getAuthenticator());
        return new HttpServer(context, new Router(guard, routes), limits);
    }

    @Override
    public void drain(Runnable callback) {
        onDrained = callback;
        serverChannel.close();
        List.copyOf(connections).forEach(HttpConnection::drain);
        finishDrain();
    }

    private void acceptConnection(Channel channel) {
        HttpConnection connection = new HttpConnection(channel, limits);
        if (!limits.add(connection)) {
            channel.close();
            return;
        }
        connections.add(connection);
        channel.closeFuture().addListener(closed -> {
            connections.remove(connection);
            limits.remove(connection);
            finishDrain();
        });
        addHandlers(channel, router, connection);
    }

    static void addHandlers(Channel channel, Router router, HttpConnection connection) {
        // The idle handler follows the aggregator, so that only a complete or refused request counts as activity.
        channel.pipeline()
                .addLast(new HttpResponseEncoder())
                .addLast(new RequestDecoder(connection))
                .addLast(new RequestAggregator(router, connection))
                .addLast(new IdleStateHandler(0, 0, HttpConnection.IDLE_TIMEOUT_S))
                .addLast(connection);
    }

    private void finishDrain() {
        Runnable callback = onDrained;
        if (callback != null && connections.isEmpty()) {
            onDrained = null;
            callback.run();
        }
    }
}
