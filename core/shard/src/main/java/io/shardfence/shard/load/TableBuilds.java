package io.shardfence.shard.load;

import static io.shardfence.shard.context.QueryReplies.createReply;

import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.LoadWorkers;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.wire.BuildReply;
import io.shardfence.protocol.wire.BuildRequest;
import io.shardfence.protocol.wire.BuiltTable;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.LoadSource;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositorySecrets;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ServeFiles;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.shard.context.JobSecrets;
import io.shardfence.shard.state.TableBuild;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The table files that this server builds for the loads of any shard, and the count of those that its own leaders have requested. */
public final class TableBuilds {
    /** A build whose request is not repeated for this long is deleted. */
    private static final long IDLE_TIMEOUT_MS = 10_000;

    /** How many files this server holds, over those that its own leaders may request. Each takes memory. */
    private static final int MAX_BUILD_RATIO = 3;

    private final Environment env;
    private final StateStore store;
    private final JobSecrets secrets;
    private final Long2ObjectLinkedOpenHashMap<Build> builds = new Long2ObjectLinkedOpenHashMap<>();
    private @Nullable LoadWorkers workers;
    private int requestedCount;

    private static final class Build {
        final TableBuild task;
        final BuildReply.Builder reply;
        long initialReadCount;
        long expiryTimeMs;

        Build(TableBuild task, BuildReply.Builder reply) {
            this.task = task;
            this.reply = reply;
        }
    }

    public TableBuilds(Environment env, StateStore store, JobSecrets secrets) {
        this.secrets = secrets;
        this.env = env;
        this.store = store;
    }

    public void setWorkers(LoadWorkers newWorkers) {
        workers = newWorkers;
    }

    /** Returns whether this server's leaders may request another file. */
    boolean hasFreeSlot() {
        return requestedCount < store.getTableFiles().getMaxExportCount();
    }

    void addRequestedCount(int change) {
        requestedCount += change;
    }

    public void onRequest(int peer, BuildRequest request) {
        long buildId = request.getBuildId();
        Build build = builds.get(buildId);
        if (peer < 0) {
            // A client must not read a repository with the secrets of a job.
            return;
        } else if (request.getReleased()) {
            deleteBuild(buildId);
        } else if (build != null) {
            build.expiryTimeMs = env.scheduler().getNowMs() + IDLE_TIMEOUT_MS;
            if (request.hasSpec()) {
                sendReply(
                        peer,
                        build.reply.setReadCount(
                                Objects.requireNonNull(workers).getReadCount() - build.initialReadCount));
            }
        } else if (request.hasSpec()) {
            startBuild(peer, request);
        }
    }

    /** See {@link LoadWorkers#probeCommand}. Without workers, {@code onEnd} never runs. */
    void probeCommand(LoadSource source, Consumer<LoadWorkers.@Nullable Failure> onEnd) {
        if (workers != null) {
            workers.probeCommand(source, onEnd);
        }
    }

    public void serveFiles(ServeFiles answers, Consumer<ShardQueryReply.Builder> respond) {
        if (workers == null) {
            respond.accept(createReply(ResultCode.RESULT_CODE_INVALID));
        } else {
            workers.serveFiles(
                    answers,
                    reads -> respond.accept(
                            createReply(ResultCode.RESULT_CODE_OK).addAllFileReads(reads)));
        }
    }

    public void deleteExpired(long nowMs) {
        if (!builds.isEmpty()) {
            List.copyOf(builds.values()).stream()
                    .filter(build -> nowMs >= build.expiryTimeMs)
                    .forEach(build -> deleteBuild(build.reply.getBuildId()));
        }
    }

    private void startBuild(int peer, BuildRequest request) {
        BuildReply.Builder reply =
                BuildReply.newBuilder().setShard(request.getShard()).setBuildId(request.getBuildId());
        LoadSource source = request.getSpec().getSource();
        Optional<RepositoryAccess> access = source.getHasSecrets()
                ? secrets.findAccess(source.getJob(), source.getRepository())
                : Optional.of(
                        Repositories.createAccess(source.getRepository(), RepositorySecrets.getDefaultInstance()));
        if (workers == null) {
            sendReply(peer, reply.setFailure("the server was started without workers for loads"));
            return;
        } else if (access.isEmpty()
                || builds.size() >= MAX_BUILD_RATIO * store.getTableFiles().getMaxExportCount()) {
            sendReply(peer, reply.setBusy(true));
            return;
        }
        Build build = new Build(new TableBuild(request.getSpec(), store), reply);
        build.expiryTimeMs = env.scheduler().getNowMs() + IDLE_TIMEOUT_MS;
        build.initialReadCount = workers.getReadCount();
        builds.put(request.getBuildId(), build);
        workers.startTask(source, access.get(), build.task, failure -> {
            recordResult(build, failure);
            if (build.equals(builds.get(request.getBuildId()))) {
                sendReply(peer, reply);
            } else {
                deleteFile(build);
            }
        });
    }

    private static void recordResult(Build build, LoadWorkers.@Nullable Failure failure) {
        BuiltTable result = failure == null ? build.task.publishResult() : null;
        if (result != null) {
            build.reply.setResult(result);
        } else if (failure != null) {
            build.reply.setFailure(failure.reason()).setRejected(failure.rejected());
        } else {
            build.reply.setFailure("a table file differs from its rows; check this machine's memory");
        }
    }

    private void deleteBuild(long buildId) {
        Build build = builds.remove(buildId);
        if (build != null) {
            build.task.cancel();
            deleteFile(build);
        }
    }

    private void deleteFile(Build build) {
        if (build.reply.getResult().hasTable()) {
            store.getTableFiles()
                    .deleteExport(build.reply.getResult().getTable().getId());
        }
    }

    private void sendReply(int peer, BuildReply.Builder reply) {
        env.network()
                .send(
                        peer,
                        Lane.DATA,
                        Envelope.newBuilder().setBuildReply(reply).build());
    }
}
