package io.shardfence.shard.load;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.LoadWorkers;
import io.shardfence.protocol.wire.BuildReply;
import io.shardfence.protocol.wire.BuildRequest;
import io.shardfence.protocol.wire.BuiltTable;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.TableSpec;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A leader's request for one table file of its load. It passes from server to server until one has built the file. */
final class RequestedTable {
    private static final long REPEAT_INTERVAL_MS = 500;
    private static final long SILENCE_TIMEOUT_MS = 3_000;
    /**
     * A read of the source can hang for minutes. The timeout doubles with each expiry, and is at least twice the duration of the latest
     * build, so a slow source still advances.
     */
    private static final long FIRST_BUILD_TIMEOUT_MS = 20_000;

    private static final long RETRY_DELAY_MS = 1_000;
    /** So many failures suffice to call the source damaged, in a cluster that has more servers. */
    private static final int MAX_VERDICT_COUNT = 5;

    private final LoadContext server;
    private final BuilderSelector builders;
    private final TableSpec spec;
    private final BuildRequest.Builder request;
    /** The last failure of each server that has been asked. */
    private final Map<Integer, LoadWorkers.Failure> failures = new LinkedHashMap<>();
    /** The servers that have been asked since the last delay. */
    private final Set<Integer> askedNodes = new LinkedHashSet<>();

    private @Nullable BuiltTable result;
    private int node;
    private long buildTimeoutMs = FIRST_BUILD_TIMEOUT_MS;
    private int failureCount;
    private long readCount;
    private long readTimeMs = Long.MIN_VALUE;
    private long startTimeMs;
    private long replyTimeMs;
    private long sendTimeMs = Long.MIN_VALUE;
    private boolean rejected;

    RequestedTable(LoadContext server, int shard, BuilderSelector builders, TableSpec spec) {
        this.server = server;
        this.builders = builders;
        this.spec = spec;
        request = BuildRequest.newBuilder().setShard(shard);
        server.tableBuilds().addRequestedCount(1);
        advanceRequest();
    }

    @Nullable
    BuiltTable getResult() {
        return result;
    }

    int getNode() {
        return node;
    }

    /** Returns when a build was last seen to read the source. */
    long getReadTimeMs() {
        return readTimeMs;
    }

    /** Returns the build that is running, if any. */
    Optional<String> describeBuild() {
        return node == 0 || result != null
                ? Optional.empty()
                : Optional.of(builders.getNodeName(node) + " reads the source");
    }

    /** Returns whether no server that was asked could read the rows, and most of them found the source damaged. */
    boolean isRejected() {
        return rejected && result == null;
    }

    /** Returns the first failures with their servers, or an empty string. */
    String describeFailures() {
        return result != null
                ? ""
                : failures.entrySet().stream()
                        .sorted(Comparator.comparing(entry -> !entry.getValue().rejected()))
                        .limit(MAX_VERDICT_COUNT)
                        .map(entry -> builders.getNodeName(entry.getKey()) + ": "
                                + entry.getValue().reason())
                        .collect(Collectors.joining("; "));
    }

    void advanceRequest() {
        long nowMs = server.getNowMs();
        long timeoutMs = Math.max(buildTimeoutMs, 2 * builders.getLastBuildDurationMs());
        if (node != 0 && result == null && nowMs - replyTimeMs >= SILENCE_TIMEOUT_MS) {
            recordFailure(new LoadWorkers.Failure("no reply within " + SILENCE_TIMEOUT_MS + " ms", false));
        } else if (node != 0 && result == null && nowMs - startTimeMs >= timeoutMs) {
            recordFailure(new LoadWorkers.Failure("no table file within " + timeoutMs + " ms", false));
            buildTimeoutMs = 2 * timeoutMs;
        }
        if (nowMs < sendTimeMs || (node == 0 && !selectNode())) {
            return;
        }
        sendTimeMs = nowMs + REPEAT_INTERVAL_MS;
        sendRequest(result == null ? request.clone().setSpec(spec) : request);
    }

    void onReply(BuildReply reply) {
        if (node == 0 || result != null || reply.getBuildId() != request.getBuildId()) {
            return;
        }
        replyTimeMs = server.getNowMs();
        if (reply.getReadCount() > readCount && failureCount < LoadDriver.MAX_ADVANCING_ATTEMPT_COUNT) {
            readCount = reply.getReadCount();
            readTimeMs = replyTimeMs;
        }
        if (reply.hasResult()) {
            result = reply.getResult();
            builders.recordBuild(replyTimeMs - startTimeMs);
        } else if (reply.getBusy()) {
            releaseBuild();
        } else if (!reply.getFailure().isEmpty()) {
            recordFailure(new LoadWorkers.Failure(reply.getFailure(), reply.getRejected()));
        }
    }

    void close() {
        releaseBuild();
        server.tableBuilds().addRequestedCount(-1);
    }

    private boolean selectNode() {
        long nowMs = server.getNowMs();
        node = builders.selectNode(askedNodes);
        if (node == 0) {
            askedNodes.clear();
            sendTimeMs = nowMs + RETRY_DELAY_MS;
            return false;
        }
        askedNodes.add(node);
        request.setBuildId(server.env().random().nextLong());
        readCount = 0;
        startTimeMs = nowMs;
        replyTimeMs = nowMs;
        return true;
    }

    private void recordFailure(LoadWorkers.Failure failure) {
        failureCount++;
        failures.put(node, failure);
        builders.recordFailure(node);
        rejected = failures.size() >= Math.min(MAX_VERDICT_COUNT, builders.getServerCount())
                && 2
                                * failures.values().stream()
                                        .filter(LoadWorkers.Failure::rejected)
                                        .count()
                        > failures.size();
        releaseBuild();
    }

    private void releaseBuild() {
        if (node != 0) {
            sendRequest(request.clone().setReleased(true));
            node = 0;
            sendTimeMs = Long.MIN_VALUE;
        }
    }

    private void sendRequest(BuildRequest.Builder message) {
        server.send(node, Lane.DATA, Envelope.newBuilder().setBuildRequest(message));
    }
}
