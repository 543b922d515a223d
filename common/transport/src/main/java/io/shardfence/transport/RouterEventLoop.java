package io.shardfence.transport;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.AbstractEventExecutor;
import io.shardfence.protocol.env.RouterThread;
import io.shardfence.protocol.env.Scheduler;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** The production {@link RouterThread}. An exception from one of its tasks is an invariant failure, as on the logic thread. */
public final class RouterEventLoop implements RouterThread {
    private static final long TASK_OVERHEAD_BYTES = 256;

    private final EventLoop eventLoop;
    private final EventLoopScheduler scheduler;
    private final EventLoopScheduler logicScheduler;
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

    /** Its tasks yield to timers and to the messages of nodes, as those of clients do. */
    private final SlicedExecutor logicExecutor;

    private final AtomicLong queuedBytes = new AtomicLong();

    RouterEventLoop(
            EventLoop eventLoop,
            EventLoopScheduler scheduler,
            SlicedExecutor logicExecutor,
            EventLoopScheduler logicScheduler) {
        this.eventLoop = eventLoop;
        this.scheduler = scheduler;
        this.logicExecutor = logicExecutor;
        this.logicScheduler = logicScheduler;
    }

    public EventLoop getEventLoop() {
        return eventLoop;
    }

    @Override
    public Scheduler getScheduler() {
        return scheduler;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public void sendToLogicThread(int byteCount, Runnable task) {
        if (queuedBytes.get() < PeerNetwork.MAX_LINK_QUEUE_BYTES) {
            long heldBytes = TASK_OVERHEAD_BYTES + byteCount;
            queuedBytes.addAndGet(heldBytes);
            logicExecutor.execute(() -> {
                queuedBytes.addAndGet(-heldBytes);
                logicScheduler.runLogic(task);
            });
        }
    }

    @Override
    public void execute(Runnable task) {
        eventLoop.execute(() -> scheduler.runLogic(task));
    }

    @Override
    public void executeLazily(Runnable task) {
        ((AbstractEventExecutor) eventLoop).lazyExecute(() -> scheduler.runLogic(task));
    }
}
