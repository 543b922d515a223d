package io.shardfence.bench;

import io.shardfence.checker.JobObservation;
import io.shardfence.checker.OwnedRange;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobQuery;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.PlacementRule;
import io.shardfence.protocol.wire.RemoveRuleCommand;
import io.shardfence.protocol.wire.ReshardCommand;
import io.shardfence.protocol.wire.RulesQuery;
import io.shardfence.protocol.wire.RulesReply;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.recording.Observations;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Begins reshards that have chunks to move, and follows them to their end. */
final class ReshardDriver {
    static final Duration COMMIT_TIMEOUT = Duration.ofMinutes(15);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final int ABORTED_RANGE_PERCENT = 25;
    private static final String ALL_POSITIONS = "0%..100%";
    private static final double MAX_ABORTED_PROGRESS = 0.6;
    /** The status can still say "balanced" just after a rule was removed. */
    private static final Duration PLANNING_DELAY = Duration.ofSeconds(2);

    /**
     * A reshard from its send until its commit was seen or its abort was acknowledged.
     *
     * @param estimateMs the duration that its dry run predicted
     * @param abortNs the abort's time to safe, or 0 if the job committed
     */
    record TimedJob(long estimateMs, long startNs, long endNs, long abortNs) {
        boolean isAborted() {
            return abortNs > 0;
        }
    }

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

    /** Moves all chunks to the home shards and removes the placement rules, which gives the balancer new work. */
    void renewImbalance(RunHold hold) {
        List<Integer> homeShards = getHomeShards();
        if (run.control().getShards().stream()
                .anyMatch(shard -> shard.getChunkCount() > 0 && !homeShards.contains(shard.getShard()))) {
            hold.setHeld(false);
            waitForCommit(sendReshard(createReshard(ALL_POSITIONS, homeShards)));
            hold.setBetweenPhases();
        }
        removeRules();
    }

    void renewBalance(RunHold hold) {
        removeRules();
        hold.setHeld(false);
        RunClock.sleepFor(PLANNING_DELAY);
        waitForBalance(Duration.ZERO);
        hold.setBetweenPhases();
    }

    /** Returns whether the balancer finished within {@code timeout}. With a timeout of 0 it must finish. */
    boolean waitForBalance(Duration timeout) {
        boolean isBalanced =
                RunClock.waitUntil(this::isBalanced, POLL_INTERVAL, timeout.isZero() ? COMMIT_TIMEOUT : timeout);
        if (!isBalanced && timeout.isZero()) {
            throw new BenchException("the cluster is not balanced after " + COMMIT_TIMEOUT);
        }
        return isBalanced;
    }

    /** The status can say "balanced" for a moment after a stop has aborted every move, so rows must also be spread. */
    private boolean isBalanced() {
        StatusReply status = run.control().getStatus();
        if (!status.getBalanced() || !run.getKeys().hasRows()) {
            return status.getBalanced();
        }
        int halfShare = status.getChunkCount() / status.getShardCount() / 2;
        return status.getHoldsCount() == 0
                && status.getMovesInFlight() == 0
                && run.control().getShards().stream().allMatch(shard -> shard.getChunkCount() >= halfShare);
    }

    /** Reshards all chunks to the home shards. Unless {@code abortAfter} is 0, aborts then, or when most is copied. */
    TimedJob reshardBack(Duration abortAfter) {
        Command command = createReshard(ALL_POSITIONS, getHomeShards());
        long estimateMs = run.control()
                .sendQuery(AdminRequest.newBuilder().setPlan(command))
                .getPlan()
                .getEstimatedDurationMs();
        long startNs = RunClock.getNowNs();
        String job = sendReshard(command);
        if (abortAfter.isZero()) {
            waitForCommit(job);
            return new TimedJob(estimateMs, startNs, RunClock.getNowNs(), 0);
        }
        RunClock.waitUntil(() -> isMostlyCopied(readJob(job)), POLL_INTERVAL, abortAfter);
        CommandRecorder.Call abort = commands.sendAbort(commands.createAbort(job));
        readJob(job);
        return new TimedJob(
                estimateMs, startNs, abort.completeNs(), abort.isOk() ? abort.completeNs() - abort.invokeNs() : 0);
    }

    /** With preloaded rows, returns the shards on which the cluster began, unless that is all. Otherwise a quarter. */
    private List<Integer> getHomeShards() {
        int shardCount = run.topology().getShardsCount();
        List<Integer> initialShards = Observations.toInitialMap(run.topology()).ranges().stream()
                .map(OwnedRange::owner)
                .toList();
        return run.getKeys().hasRows() && initialShards.size() < shardCount
                ? initialShards
                : IntStream.range(0, Math.max(1, shardCount / 4)).boxed().toList();
    }

    /** Removes the placement rules that this run's and earlier runs' reshards have left. */
    private void removeRules() {
        RulesReply rules = run.control()
                .sendQuery(AdminRequest.newBuilder().setRules(RulesQuery.getDefaultInstance()))
                .getRules();
        rules.getRulesList().stream()
                .map(PlacementRule::getId)
                .filter(id -> id.startsWith(CommandRecorder.ID_PREFIX))
                .distinct()
                .forEach(id -> commands.sendCommand(commands.createCommand("remove-rule")
                                .setRemoveRule(RemoveRuleCommand.newBuilder().setRule(id))
                                .build())
                        .requireOk());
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
        return sendReshard(createReshard(
                startPercent + "%.." + (startPercent + percent) + "%",
                IntStream.range(firstTarget, firstTarget + targetCount).boxed().toList()));
    }

    private Command createReshard(String range, List<Integer> targets) {
        return commands.createCommand("reshard")
                .setReshard(ReshardCommand.newBuilder().setRange(range).addAllTo(targets))
                .build();
    }

    private String sendReshard(Command reshard) {
        return commands.sendCommand(reshard).requireOk().command().getId();
    }

    private static boolean isMostlyCopied(Job job) {
        return hasEnded(job)
                || job.getProgress().getBytesDone()
                        > MAX_ABORTED_PROGRESS * job.getProgress().getBytesTotal();
    }

    private static boolean hasEnded(Job job) {
        return job.getState() == JobState.JOB_STATE_COMMITTED || job.getState() == JobState.JOB_STATE_ABORTED;
    }
}
