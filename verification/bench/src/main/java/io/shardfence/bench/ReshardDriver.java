package io.shardfence.bench;

import io.shardfence.checker.JobObservation;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobQuery;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.RemoveRuleCommand;
import io.shardfence.protocol.wire.ReshardCommand;
import io.shardfence.recording.Observations;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Begins reshards that have chunks to move, and follows them to their end. */
final class ReshardDriver {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration COMMIT_TIMEOUT = Duration.ofMinutes(15);
    private static final int ABORTED_RANGE_PERCENT = 25;

    private final RunContext run;
    private final CommandRecorder commands;
    private final AtomicInteger committedCount = new AtomicInteger();
    private int abortableCount;

    ReshardDriver(RunContext run, CommandRecorder commands) {
        this.run = run;
        this.commands = commands;
    }

    /** Reshards the first {@code percent} of the positions, and returns the time until the commit was seen. */
    long commitReshard(int percent) {
        long startNs = RunClock.getNowNs();
        waitForCommit(beginReshard(0, percent, committedCount.getAndIncrement()));
        return RunClock.getNowNs() - startNs;
    }

    /** Moves all chunks to a quarter of the shards and removes the placement rule, which gives the balancer new work. */
    void renewImbalance() {
        int targetCount = Math.max(1, run.topology().getShardsCount() / 4);
        String job = sendReshard("0%..100%", IntStream.range(0, targetCount));
        waitForCommit(job);
        commands.sendCommand(commands.createCommand("remove-rule")
                        .setRemoveRule(RemoveRuleCommand.newBuilder().setRule(job))
                        .build())
                .requireOk();
    }

    void waitForBalance() {
        if (!RunClock.waitUntil(() -> run.control().getStatus().getBalanced(), POLL_INTERVAL, COMMIT_TIMEOUT)) {
            throw new BenchException("the cluster is not balanced after " + COMMIT_TIMEOUT);
        }
    }

    private void waitForCommit(String job) {
        RunClock.waitUntil(() -> hasEnded(readJob(job)), POLL_INTERVAL, COMMIT_TIMEOUT);
        Job lastState = readJob(job);
        if (lastState.getState() != JobState.JOB_STATE_COMMITTED) {
            throw new BenchException("a reshard did not commit: " + Protos.formatMessage(lastState));
        }
    }

    /** Begins a reshard whose range does not overlap that of {@link #commitReshard}, and returns its id. */
    String beginAbortableReshard() {
        return beginReshard(Phase.MAX_RESHARD_PERCENT, ABORTED_RANGE_PERCENT, abortableCount++);
    }

    Job readJob(String id) {
        long invokeNs = RunClock.getNowNs();
        Job job = run.control()
                .sendQuery(
                        AdminRequest.newBuilder().setJob(JobQuery.newBuilder().setJob(id)))
                .getJob();
        JobObservation.State state = Observations.toJobState(job.getState());
        run.history().recordJob(new JobObservation(id, invokeNs, RunClock.getNowNs(), state));
        return job;
    }

    /** Targets the last and the first shards in turn, as many as hold their fair share of the range. */
    private String beginReshard(int startPercent, int percent, int sequence) {
        int shardCount = run.topology().getShardsCount();
        int targetCount = Math.max(1, shardCount * percent / 100);
        int firstTarget = sequence % 2 == 0 ? shardCount - targetCount : 0;
        return sendReshard(
                startPercent + "%.." + (startPercent + percent) + "%",
                IntStream.range(firstTarget, firstTarget + targetCount));
    }

    private String sendReshard(String range, IntStream targets) {
        ReshardCommand.Builder reshard = ReshardCommand.newBuilder()
                .setRange(range)
                .addAllTo(targets.boxed().toList());
        return commands.sendCommand(
                        commands.createCommand("reshard").setReshard(reshard).build())
                .requireOk()
                .command()
                .getId();
    }

    private static boolean hasEnded(Job job) {
        return job.getState() == JobState.JOB_STATE_COMMITTED || job.getState() == JobState.JOB_STATE_ABORTED;
    }
}
