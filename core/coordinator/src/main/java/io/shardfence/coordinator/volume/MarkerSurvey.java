package io.shardfence.coordinator.volume;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.protocol.wire.MarkerReport;
import io.shardfence.protocol.wire.RestoreRequest;
import io.shardfence.protocol.wire.VolumeMessage;
import io.shardfence.raft.volume.MarkerKeeper;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * Asks nodes which marker they have. A node that has lost its disk sends no report by itself, and a notice would make it write a new
 * marker, which its snapshot may lack.
 */
final class MarkerSurvey {
    private final LeaderContext context;
    private final long startMs;

    /** By node, when the latest request that it has answered was sent. */
    private final Map<Integer, Long> answeredTimesMs = new TreeMap<>();

    private long sentMs;

    MarkerSurvey(LeaderContext context) {
        this.context = context;
        startMs = context.getNowMs();
        sentMs = startMs - 1;
    }

    long getSentMs() {
        return sentMs;
    }

    /** The request id is the random leadership id plus the time, so that an answer shows both whose it is and how old. */
    void sendRequests(Collection<Integer> nodes) {
        sentMs = context.getNowMs();
        VolumeMessage.Builder request = VolumeMessage.newBuilder()
                .setRestoreRequest(RestoreRequest.newBuilder().setRequestId(context.leadershipId() + sentMs));
        nodes.forEach(node -> MarkerKeeper.sendMessage(context.env(), node, request));
    }

    /** Returns whether {@code report} answers a request of this survey. */
    boolean recordAnswer(int node, MarkerReport report) {
        long requestMs = report.getRequestId() - context.leadershipId();
        boolean isAnswer = report.getRequestId() != 0 && requestMs >= startMs && requestMs <= sentMs;
        if (isAnswer) {
            answeredTimesMs.merge(node, requestMs, Math::max);
        }
        return isAnswer;
    }

    boolean hasAnswerSince(int node, long timeMs) {
        return answeredTimesMs.getOrDefault(node, Long.MIN_VALUE) >= timeMs;
    }
}
