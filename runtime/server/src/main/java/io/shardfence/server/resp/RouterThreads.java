package io.shardfence.server.resp;

import io.netty.channel.EventLoop;
import io.shardfence.routing.ClientGroup;
import io.shardfence.routing.ClusterClient;
import io.shardfence.transport.EventLoopRuntime;
import io.shardfence.transport.RouterEventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts router threads as connections need them, and chooses one for each connection. Only the logic thread uses it. See
 * journal/decisions/router-threads.md.
 */
final class RouterThreads {
    /** More would outrun the logic thread. */
    private static final int MAX_DEFAULT_COUNT = 8;

    private final EventLoopRuntime runtime;
    private final ClientGroup clients;
    private final IntSupplier countLimit;
    private final BiFunction<EventLoop, ClusterClient, RouterLoop> loopFactory;
    private final List<Router> routers = new ArrayList<>();

    record Router(EventLoop eventLoop, ClientGroup.Member member, RouterLoop loop, AtomicInteger connectionCount) {}

    RouterThreads(
            EventLoopRuntime runtime,
            ClientGroup clients,
            IntSupplier countLimit,
            BiFunction<EventLoop, ClusterClient, RouterLoop> loopFactory) {
        this.runtime = runtime;
        this.clients = clients;
        this.countLimit = countLimit;
        this.loopFactory = loopFactory;
    }

    /** With one or two cores, another thread would only add switches, so the logic thread serves the connections. */
    static int getDefaultCount(int coreCount) {
        return coreCount <= 2 ? 0 : Math.min(MAX_DEFAULT_COUNT, coreCount - 1);
    }

    ClientGroup.Handover prepareHandover() {
        return clients.prepareHandover();
    }

    List<Router> listRouters() {
        return List.copyOf(routers);
    }

    /**
     * Returns the first of those with the fewest connections, or null if the limit is 0. It starts a thread only if each has one. The
     * limit may fall, because a process can lose cores while it runs.
     */
    @Nullable
    Router chooseRouter() {
        int maxCount = countLimit.getAsInt();
        if (maxCount == 0) {
            return null;
        }
        return routers.stream()
                .limit(maxCount)
                .min(Comparator.comparingInt(router -> router.connectionCount().get()))
                .filter(router -> router.connectionCount().get() == 0 || routers.size() >= maxCount)
                .orElseGet(this::startRouter);
    }

    private Router startRouter() {
        RouterEventLoop thread = runtime.startRouterThread();
        ClientGroup.Member member = clients.addMember(thread);
        RouterLoop loop = loopFactory.apply(thread.getEventLoop(), member.getClient());
        Router router = new Router(thread.getEventLoop(), member, loop, new AtomicInteger());
        routers.add(router);
        return router;
    }
}
