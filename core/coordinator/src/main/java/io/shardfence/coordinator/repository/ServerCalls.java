package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.JobCall;
import io.shardfence.protocol.wire.JobCalls;
import io.shardfence.protocol.wire.JobMessage;
import io.shardfence.protocol.wire.JobReplies;
import io.shardfence.protocol.wire.JobReply;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the drivers' calls to the servers, in one message for each server and turn, and matches the replies. */
final class ServerCalls {
    /** Bounds the time of one turn. */
    private static final int MAX_SERVERS_PER_TURN = 64;

    private static final int MAX_CALLS_PER_MESSAGE = 256;

    private final LeaderContext context;
    private final DeferredTask flushTask;
    /** Both are bounded by the replicas, because a driver has few calls outstanding for each. */
    private final Map<Integer, Queue<JobCall>> queuesByServer = new LinkedHashMap<>();

    private final Long2ObjectLinkedOpenHashMap<Call> callsById = new Long2ObjectLinkedOpenHashMap<>();
    /** The servers that have not answered since a call to them timed out. Relayed heartbeats can still keep them alive. */
    private final Set<Integer> silentServers = new TreeSet<>();

    private long lastCallId;
    private int openBatchCount;

    private record Call(int server, Consumer<@Nullable JobReply> callback, Scheduler.Cancellable timer) {}

    ServerCalls(LeaderContext context) {
        this.context = context;
        flushTask = new DeferredTask(context.env().scheduler(), this::flushCalls);
        // A reply to this node's earlier leadership must match no call.
        lastCallId = context.term() << 40;
    }

    /** {@code callback} gets null after {@code timeoutMs}. */
    void sendCall(int server, JobCall.Builder call, long timeoutMs, Consumer<@Nullable JobReply> callback) {
        long id = ++lastCallId;
        callsById.put(id, new Call(server, callback, context.env().scheduler().schedule(timeoutMs, () -> {
            callsById.remove(id);
            silentServers.add(server);
            callback.accept(null);
        })));
        queueCall(server, call.setId(id));
    }

    /** Sends a call whose reply is ignored. */
    void queueCall(int server, JobCall.Builder call) {
        queuesByServer.computeIfAbsent(server, unused -> new ArrayDeque<>()).add(call.build());
        flushTask.request();
    }

    /** Until the matching {@link #endBatch}, no call is sent. So the calls of several turns share one message for each server. */
    void beginBatch() {
        openBatchCount++;
    }

    void endBatch() {
        openBatchCount--;
        flushTask.request();
    }

    /** Drops the queued calls at the end of a leadership. Its tasks then keep running for the next leader. */
    void dropQueuedCalls() {
        queuesByServer.clear();
    }

    boolean isSilent(int server) {
        return silentServers.contains(server);
    }

    void onReplies(int server, JobReplies replies) {
        silentServers.remove(server);
        for (JobReply reply : replies.getRepliesList()) {
            Call call = callsById.get(reply.getId());
            if (call != null && call.server() == server) {
                callsById.remove(reply.getId());
                call.timer().cancel();
                call.callback().accept(reply);
            }
        }
    }

    private void flushCalls() {
        if (openBatchCount > 0) {
            return;
        }
        Iterator<Map.Entry<Integer, Queue<JobCall>>> entries =
                queuesByServer.entrySet().iterator();
        for (int count = 0; count < MAX_SERVERS_PER_TURN && entries.hasNext(); count++) {
            Map.Entry<Integer, Queue<JobCall>> entry = entries.next();
            JobCalls.Builder calls = JobCalls.newBuilder();
            while (!entry.getValue().isEmpty() && calls.getCallsCount() < MAX_CALLS_PER_MESSAGE) {
                calls.addCalls(entry.getValue().remove());
            }
            SecretDistributor.sendMessage(
                    context, entry.getKey(), JobMessage.newBuilder().setCalls(calls));
            if (entry.getValue().isEmpty()) {
                entries.remove();
            }
        }
        if (!queuesByServer.isEmpty()) {
            context.env().scheduler().schedule(1, flushTask::request);
        }
    }
}
