package io.shardfence.fakes;

import io.shardfence.protocol.env.RouterThread;
import io.shardfence.protocol.env.Scheduler;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** A router thread as a process of its own, which ends with its node. So either can stall while the other runs. */
public final class FakeRouterThread implements RouterThread {
    private static final long MAX_WAKE_DELAY_US = 200;
    private static final long MAX_LAZY_DELAY_US = 25_000;

    /** One task of this many finds its thread descheduled. */
    private static final int STALL_INTERVAL = 16;

    private static final long MAX_STALL_US = 40_000;

    private final FakeProcess process;
    private final Mailbox inbox;
    private final Mailbox logicInbox;

    public FakeRouterThread(FakeScheduler scheduler, FakeProcess logicProcess) {
        process = scheduler.createProcess();
        logicProcess.addCrashListener(process::crash);
        inbox = new Mailbox(process);
        logicInbox = new Mailbox(logicProcess);
    }

    public FakeProcess getProcess() {
        return process;
    }

    @Override
    public Scheduler getScheduler() {
        return process;
    }

    @Override
    public RandomGenerator getRandom() {
        return process.getRandom();
    }

    @Override
    public void execute(Runnable task) {
        inbox.addTask(drawDelayUs(), task);
    }

    @Override
    public void executeLazily(Runnable task) {
        inbox.addTask(getRandom().nextLong(MAX_LAZY_DELAY_US), task);
    }

    @Override
    public void sendToLogicThread(int byteCount, Runnable task) {
        logicInbox.addTask(drawDelayUs(), task);
    }

    private long drawDelayUs() {
        return getRandom().nextLong(getRandom().nextInt(STALL_INTERVAL) == 0 ? MAX_STALL_US : MAX_WAKE_DELAY_US);
    }

    /** A task that becomes due first runs the earlier ones. */
    private static final class Mailbox {
        private final FakeProcess receiver;
        private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        private long addedCount;

        Mailbox(FakeProcess receiver) {
            this.receiver = receiver;
        }

        void addTask(long delayUs, Runnable task) {
            tasks.add(task);
            long dueCount = ++addedCount;
            receiver.scheduleUs(delayUs, () -> {
                while (addedCount - tasks.size() < dueCount && !receiver.isCrashed()) {
                    tasks.remove().run();
                }
            });
        }
    }
}
