package io.shardfence.coordinator.repository;

import com.google.protobuf.ByteString;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.JobProgress;
import io.shardfence.protocol.wire.JobReply;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.RepositoryJobState;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.TaskResult;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A driver that is a sequence of logged stages. Within a stage it is a chain of callbacks, and {@link #startStage} can begin that chain
 * again from the logged state at any time.
 */
abstract class StagedDriver implements RepositoryJobDriver {
    /** How many servers may try one task. */
    private static final int MAX_CANDIDATE_COUNT = 5;
    /** A job that has committed cannot be undone, so it retries for this many times its timeout. */
    private static final int TIMEOUTS_AFTER_COMMIT = 10;

    final RunningJob job;
    final LeaderContext context;
    private final ServerCalls calls;
    private CallScope scope;
    /** Tried last. */
    private Set<Integer> serversWithoutAccess = Set.of();

    private @Nullable Runnable continuation = this::restartStage;
    private boolean isCleaningUp;
    private boolean isClean;
    private long witnessedMs;

    StagedDriver(RunningJob job, ServerCalls calls) {
        this.job = job;
        this.calls = calls;
        context = job.getContext();
        witnessedMs = context.getNowMs();
        scope = new CallScope(job, calls);
    }

    abstract void startStage(RepositoryJobState state);

    /** Releases what the ended job has left behind. It must end with {@link #deleteFiles}. */
    void startCleanup(Job ended) {
        deleteFiles("");
    }

    @Override
    public final void advanceJob() {
        witnessedMs = context.getNowMs();
        runContinuation();
    }

    /** A job that has not committed fails once the witness shards have kept it waiting for its timeout. */
    @Override
    public final void onBlocked() {
        if (context.isLeadershipWitnessed()) {
            witnessedMs = context.getNowMs();
        } else if (!job.hasUnappliedStep()
                && job.getRecord().getCommitTimeUs() == 0
                && context.getNowMs() - witnessedMs >= job.getTimeoutMs()) {
            failJob(Outcomes.createRetryable(
                    "the coordinator is " + context.getWitnesses().explainWait(0)));
        }
    }

    private void runContinuation() {
        Runnable due = continuation;
        continuation = null;
        if (due != null) {
            due.run();
        }
    }

    @Override
    public final boolean cleanUp(Job ended) {
        if (!isCleaningUp) {
            isCleaningUp = true;
            replaceScope();
            continuation = () -> startCleanup(ended);
        }
        runContinuation();
        return isClean;
    }

    @Override
    public final void close() {
        scope.close();
    }

    final CallScope getScope() {
        return scope;
    }

    /** Runs {@code action} once the logged actions are applied, and any commit is witnessed. */
    final void continueWith(Runnable action) {
        continuation = action;
    }

    /** Ends this stage's calls, logs {@code step}, and starts the stage that is then logged. */
    final void endStage(JobStep.Builder step) {
        replaceScope();
        job.logStep(step);
        continueWith(this::restartStage);
    }

    final void failJob(Outcome failure) {
        replaceScope();
        job.failJob(
                job.getRecord().getCommitTimeUs() == 0
                        ? failure
                        : failure.toBuilder()
                                .setReason("the job has committed, and may have taken effect: " + failure.getReason())
                                .build());
        continueWith(this::restartStage);
    }

    /** Runs {@code action} once {@code condition} holds. The job fails if that takes longer than its timeout. */
    final void waitUntil(String waitReason, BooleanSupplier condition, Runnable action) {
        pollCondition(context.getNowMs(), waitReason, condition, action);
    }

    final void setServersWithoutAccess(Set<Integer> servers) {
        serversWithoutAccess = servers;
    }

    final boolean hasAccess(int server) {
        return !serversWithoutAccess.contains(server);
    }

    /** Returns the live servers, without those that cannot open the repository, unless that leaves none. */
    final List<Integer> listUsableServers() {
        List<Integer> liveServers = SecretDistributor.listLiveServers(context);
        List<Integer> usableServers = liveServers.stream()
                .filter(server -> !serversWithoutAccess.contains(server))
                .toList();
        return usableServers.isEmpty() ? liveServers : usableServers;
    }

    /** Runs {@code task} on some server. The job fails unless its outcome is OK. */
    final void runTask(RepositoryTask.Builder task, Consumer<TaskResult> onSuccess) {
        runTask(task, onSuccess, this::failJob);
    }

    final void runTask(RepositoryTask.Builder task, Consumer<TaskResult> onSuccess, Consumer<Outcome> onFailure) {
        waitUntil("a live server", () -> !listUsableServers().isEmpty(), () -> {
            List<Integer> servers = listUsableServers();
            // Rendezvous hashing, so that a new leader selects the same server although its list may differ.
            long taskId = computeTaskId(task);
            int selected = Collections.max(
                    servers, Comparator.comparingLong(server -> HashCommon.murmurHash3(taskId + server)));
            runTask(task, servers, servers.indexOf(selected), onSuccess, onFailure);
        });
    }

    /** Runs {@code taskCount} tasks on different servers, and passes on their results in any order. The job fails unless all are OK. */
    final void runTasks(
            int taskCount, IntFunction<RepositoryTask.Builder> taskFactory, Consumer<List<TaskResult>> onSuccess) {
        waitUntil("a live server", () -> !listUsableServers().isEmpty(), () -> {
            List<Integer> servers = listUsableServers();
            // A new leader selects the same servers, and so continues their tasks.
            int firstIndex = Math.floorMod(job.getId().hashCode(), servers.size());
            List<TaskResult> results = new ArrayList<>();
            Consumer<TaskResult> onResult = result -> {
                results.add(result);
                if (results.size() == taskCount) {
                    onSuccess.accept(results);
                }
            };
            scope.forEachIndex(
                    taskCount,
                    index -> runTask(taskFactory.apply(index), servers, firstIndex + index, onResult, this::failJob),
                    () -> {});
        });
    }

    /** Tries the server at {@code firstIndex} first. */
    final void runTask(
            RepositoryTask.Builder task,
            List<Integer> servers,
            int firstIndex,
            Consumer<TaskResult> onSuccess,
            Consumer<Outcome> onFailure) {
        List<Integer> candidates = IntStream.range(0, Math.min(MAX_CANDIDATE_COUNT, servers.size()))
                .mapToObj(offset -> servers.get((firstIndex + offset) % servers.size()))
                .toList();
        long timeoutMs = isCleaningUp
                ? 0
                : job.getTimeoutMs() * (job.getRecord().getCommitTimeUs() == 0 ? 1 : TIMEOUTS_AFTER_COMMIT);
        RemoteWork.startWork(
                scope, candidates, timeoutMs, createTaskCalls(task, computeTaskId(task)), new RemoteWork.Listener() {
                    @Override
                    public void onComplete(JobReply reply) {
                        TaskResult result = reply.getResult();
                        result.getNoticesList().forEach(job::addNotice);
                        if (result.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_OK) {
                            onSuccess.accept(result);
                        } else {
                            onFailure.accept(result.getOutcome());
                        }
                    }

                    @Override
                    public void onFailure(Collection<JobReply> failures, String reason) {
                        onFailure.accept(Outcomes.createRetryable("no server could work on the repository: " + reason));
                    }
                });
    }

    /** Returns the calls of a task that is run anew, even if a server still has the result of an equal one. */
    final Supplier<JobCall.Builder> createTaskCalls(RepositoryTask.Builder task) {
        return createTaskCalls(task, context.env().random().nextLong());
    }

    /** Every leader gives a task the same id, so that it continues a task that takes longer than a leadership. */
    private long computeTaskId(RepositoryTask.Builder task) {
        return Positions.hashWholeKey(ByteString.copyFromUtf8(job.getDescription()
                                .getBeginTimeUs() + " " + job.getDescription().getId())
                .concat(task.build().toByteString()));
    }

    /** Each call has the latest secrets, which a repetition of the command may have renewed. */
    private Supplier<JobCall.Builder> createTaskCalls(RepositoryTask.Builder task, long taskId) {
        task.setId(taskId);
        return () -> JobCall.newBuilder().setTask(task.setRepository(job.getAccess()));
    }

    /** Deletes the job's marker, and the files of {@code abandonedBackupId} unless that is empty. After a failure they stay for a later job. */
    final void deleteFiles(String abandonedBackupId) {
        List<Integer> servers = listUsableServers();
        if (servers.isEmpty() || job.lacksSecrets()) {
            isClean = true;
        } else {
            runTask(
                    RepositoryTask.newBuilder().setCleanUp(abandonedBackupId),
                    servers,
                    0,
                    result -> isClean = true,
                    failure -> isClean = true);
        }
    }

    static JobStep.Builder createStep(RepositoryJobState.Builder state) {
        return JobStep.newBuilder().setState(state).setProgress(JobProgress.getDefaultInstance());
    }

    private void pollCondition(long startMs, String waitReason, BooleanSupplier condition, Runnable action) {
        if (condition.getAsBoolean()) {
            job.setWaitReason("");
            action.run();
        } else if (context.getNowMs() - startMs >= job.getTimeoutMs()) {
            failJob(Outcomes.createRetryable("waited " + job.getTimeoutMs() + " ms for " + waitReason));
        } else {
            job.setWaitReason(waitReason);
            continueWith(() -> pollCondition(startMs, waitReason, condition, action));
        }
    }

    private void restartStage() {
        if (job.lacksOwnMarker()) {
            waitUntil("a live server", () -> !listUsableServers().isEmpty(), () -> new MarkerVote(this).start());
        } else {
            startStage(job.getRecord().getState());
        }
    }

    private void replaceScope() {
        scope.close();
        scope = new CallScope(job, calls);
    }
}
