package io.shardfence.fakes;

import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.TransferThread;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** A second actor in a process. Each task that passes between it and the logic takes a seeded time. */
final class FakeTransferThread implements TransferThread {
    private static final long MAX_DELAY_US = 200;

    private final FakeProcess process;
    private final Environment env;
    private final Consumer<Endpoint> endpointRegistry;
    private final ArrayDeque<Runnable> transferTasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> logicTasks = new ArrayDeque<>();

    FakeTransferThread(FakeProcess process, Environment env, Consumer<Endpoint> endpointRegistry) {
        this.process = process;
        this.env = env;
        this.endpointRegistry = endpointRegistry;
    }

    @Override
    public Environment getEnvironment() {
        return env;
    }

    @Override
    public void addEndpoint(Endpoint endpoint) {
        endpointRegistry.accept(endpoint);
    }

    @Override
    public void execute(Runnable task) {
        submitTask(transferTasks, task);
    }

    @Override
    public void runOnLogicThread(Runnable task) {
        submitTask(logicTasks, task);
    }

    /** Delays overlap, but whichever ends first runs the oldest task. */
    private void submitTask(ArrayDeque<Runnable> tasks, Runnable task) {
        tasks.add(task);
        process.scheduleUs(
                process.getRandom().nextLong(MAX_DELAY_US), () -> tasks.remove().run());
    }
}
