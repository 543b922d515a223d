package io.shardfence.coordinator.repository;

import com.google.protobuf.ByteString;
import io.shardfence.coordinator.context.DriverRecords;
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
import io.shardfence.protocol.wire.ServerList;
import io.shardfence.protocol.wire.TaskResult;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A driver that is a sequence of logged stages. Within a stage it is a chain of callbacks, and {@link #startStage} can begin that chain
 * again from the logged state at any time. The chain then repeats no work: a task has the same id for every leader, its record names its
 * server, and that server keeps its result until the stage ends.
 */
abstract class StagedDriver implements RepositoryJobDriver {
    /** A leader that inherits a timeout which is about to expire still waits this long for the replies to its own calls. */
    static final long MIN_REPLY_WAIT_MS = 250;

    /** How many servers may try one task. */
    static final int MAX_CANDIDATE_COUNT = 5;
    /** A job that has committed cannot be undone, so it retries for this many times its timeout. */
    private static final int TIMEOUTS_AFTER_COMMIT = 10;

    private static final long REPETITION_DELAY_MS = 250;

    private static final String WITNESS_RECORD = "witnesses";
    private static final String NO_ACCESS_RECORD = "servers-without-access";

    final RunningJob job;
    final DriverRecords records;
    final LeaderContext context;
    private final ServerCalls calls;
    private CallScope scope;
    /** Their tasks are cancelled once the step that ends them is applied, because the next leader needs the results if it is lost. */
    private final List<CallScope> endedScopes = new ArrayList<>();

    /** Tried last. A copy of {@link #NO_ACCESS_RECORD}. */
    private Set<Integer> serversWithoutAccess;

    private @Nullable Runnable continuation = this::restartStage;
    private boolean isCleaningUp;
    private boolean isClean;

    StagedDriver(RunningJob job, ServerCalls calls) {
        this.job = job;
        this.calls = calls;
        context = job.getContext();
        records = job.getRecords();
        serversWithoutAccess = new TreeSet<>(records.findRecord(NO_ACCESS_RECORD)
                .map(record -> record.getServers().getServersList())
                .orElse(List.of()));
        scope = new CallScope(job, calls);
    }

    abstract void startStage(RepositoryJobState state);

    /** Releases what the ended job has left behind. It must end with {@link #deleteFiles}. */
    void startCleanup(Job ended) {
        deleteFiles("");
    }

    @Override
    public final void advanceJob() {
        records.removeRecord(WITNESS_RECORD);
        runContinuation();
    }

    /** A job that has not committed fails once the witness shards have kept it waiting for its timeout. */
    @Override
    public final void onBlocked() {
        if (context.isLeadershipWitnessed()) {
            records.removeRecord(WITNESS_RECORD);
        } else if (!job.hasUnappliedStep()
                && job.getRecord().getCommitTimeUs() == 0
                && records.getElapsedMs(WITNESS_RECORD) >= job.getTimeoutMs()) {
            failJob(Outcomes.createRetryable(
                    "the coordinator is " + context.getWitnesses().explainWait(0)));
        }
    }

    /** A job waits without limit for its secrets, and after its commit for the witness shards. */
    @Override
    public final boolean suspendsClock() {
        return context.isLeadershipWitnessed()
                ? job.lacksSecrets()
                : job.getRecord().getCommitTimeUs() != 0;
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
            cancelEndedTasks();
            continuation = () -> startCleanup(ended);
        }
        runContinuation();
        return isClean;
    }

    @Override
    public final void close() {
        scope.close();
        scope.cancelTasks();
        cancelEndedTasks();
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
        records.removeStageRecords();
        job.logStepAndRecords(step);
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
        if (condition.getAsBoolean()) {
            records.removeRecord(waitReason);
            job.setWaitReason("");
            action.run();
        } else if (records.getElapsedMs(waitReason) >= job.getTimeoutMs()) {
            failJob(Outcomes.createRetryable("waited " + job.getTimeoutMs() + " ms for " + waitReason));
        } else {
            job.setWaitReason(waitReason);
            continueWith(() -> waitUntil(waitReason, condition, action));
        }
    }

    /** Runs {@code action} once the record {@code id}, which begins now if it is absent, is {@code timeoutMs} old. */
    final void scheduleTimeout(String id, long timeoutMs, Runnable action) {
        scope.scheduleAction(Math.max(MIN_REPLY_WAIT_MS, timeoutMs - records.getElapsedMs(id)), action);
    }

    final void setServersWithoutAccess(Set<Integer> servers) {
        serversWithoutAccess = servers;
        records.removeRecord(NO_ACCESS_RECORD);
        if (!servers.isEmpty()) {
            records.putRecord(records.editRecord(NO_ACCESS_RECORD)
                    .setOutlastsStage(true)
                    .setServers(ServerList.newBuilder().addAllServers(servers)));
        }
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
            // Rendezvous hashing, so that a leader which lacks the task's record selects the same server although its
            // list may differ.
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

    /** Runs {@code task} as the work of {@code item}. The job fails unless its outcome is OK. */
    final void runItem(WorkItems items, int item, RepositoryTask.Builder task, List<Integer> servers) {
        runTask(
                WorkItems.getRecordId(item),
                task,
                servers,
                item,
                done -> items.finishItem(
                        item, done.getResult().getRowCount(), done.getResult().getByteCount()),
                this::failJob);
    }

    /** Tries the server at {@code firstIndex} first, unless an earlier leader has selected the servers. */
    final void runTask(
            RepositoryTask.Builder task,
            List<Integer> servers,
            int firstIndex,
            Consumer<TaskResult> onSuccess,
            Consumer<Outcome> onFailure) {
        runTask(getRecordId(computeTaskId(task)), task, servers, firstIndex, onSuccess, onFailure);
    }

    /** Runs {@code task} on {@code server} alone, and does not retry it. */
    final void askServer(int server, RepositoryTask.Builder task, RemoteWork.Listener listener) {
        long taskId = computeTaskId(task) + server;
        RemoteWork.startWork(scope, getRecordId(taskId), List.of(server), 0, createTaskCalls(task, taskId), listener);
    }

    /**
     * For a round of {@link #askServer} that has ended without any answer, and so shows nothing about the repository. Runs {@code nextRound}
     * once a server is live, so that it asks anew. Returns false instead if {@code timeoutRecord} is older than the job's timeout.
     */
    final boolean repeatSilentRound(String timeoutRecord, Runnable nextRound) {
        if (records.getElapsedMs(timeoutRecord) >= job.getTimeoutMs()) {
            return false;
        }
        records.removeRecords(record -> record.getWork().getHasFailed());
        scope.scheduleAction(
                REPETITION_DELAY_MS,
                () -> waitUntil("a live server", () -> !listUsableServers().isEmpty(), nextRound));
        return true;
    }

    private void runTask(
            String recordId,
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
                scope,
                recordId,
                candidates,
                timeoutMs,
                createTaskCalls(task, computeTaskId(task)),
                new RemoteWork.Listener() {
                    @Override
                    public List<Integer> listSubstitutes() {
                        return listUsableServers();
                    }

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

    /** Every leader gives a task the same id. It depends on the state, so that a repeated stage does not get the results of the earlier one. */
    private long computeTaskId(RepositoryTask.Builder task) {
        return Positions.hashWholeKey(ByteString.copyFromUtf8(job.getDescription()
                                .getBeginTimeUs() + " " + job.getDescription().getId())
                .concat(job.getRecord().getState().toByteString())
                .concat(task.build().toByteString()));
    }

    private static String getRecordId(long taskId) {
        return "task-" + Long.toHexString(taskId);
    }

    /** Each call has the latest secrets, which a repetition of the command may have renewed. */
    private Supplier<JobCall.Builder> createTaskCalls(RepositoryTask.Builder task, long taskId) {
        task.setId(taskId);
        return () -> JobCall.newBuilder().setTask(task.setRepository(job.getAccess()));
    }

    /** Deletes the job's marker, and the files of {@code abandonedBackupId} unless that is empty. After a failure they stay for a later job. */
    final void deleteFiles(String abandonedBackupId) {
        deleteFiles(RepositoryTask.newBuilder().setCleanUp(abandonedBackupId));
    }

    /** As {@link #deleteFiles(String)}, with any {@code clean_up} task. */
    final void deleteFiles(RepositoryTask.Builder cleanup) {
        List<Integer> servers = listUsableServers();
        if (servers.isEmpty() || job.lacksSecrets()) {
            isClean = true;
        } else {
            runTask(cleanup, servers, 0, result -> isClean = true, failure -> isClean = true);
        }
    }

    static JobStep.Builder createStep(RepositoryJobState.Builder state) {
        return JobStep.newBuilder().setState(state).setProgress(JobProgress.getDefaultInstance());
    }

    private void restartStage() {
        cancelEndedTasks();
        if (job.lacksOwnMarker()) {
            waitUntil("a live server", () -> !listUsableServers().isEmpty(), () -> MarkerVote.startVote(this));
        } else {
            startStage(job.getRecord().getState());
        }
    }

    private void replaceScope() {
        scope.close();
        endedScopes.add(scope);
        scope = new CallScope(job, calls);
    }

    private void cancelEndedTasks() {
        endedScopes.forEach(CallScope::cancelTasks);
        endedScopes.clear();
    }
}
