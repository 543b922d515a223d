package io.shardfence.raft.context;

import io.shardfence.protocol.wire.RaftHeartbeat;
import io.shardfence.protocol.wire.SlowResource;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this process's network or disk is much slower than its peers' for several seconds, so that it should not
 * lead. What slows all of them, or only one link, or this event loop, does not count. See journal/decisions/slow-leaders.md.
 */
public final class SlownessMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(SlownessMonitor.class);
    private static final long INTERVAL_MS = 1_000;
    /**
     * The least latency that counts as slow. It is below the interval between probes, because TCP retransmits a lost
     * probe when the next one arrives.
     */
    private static final long MIN_LATENCY_MS = 30;

    private static final int PEER_LATENCY_FACTOR = 3;
    /** The least number of peers to compare with. With one peer, either end of the link may be the cause of a delay. */
    private static final int MIN_PEER_COUNT = 2;

    /** How long a slow process must look normal before it leads again. */
    private static final long MIN_RECOVERY_DELAY_MS = 30_000;

    /** A process that is slow again this soon may be normal only while it leads nothing, so its next delay is longer. */
    private static final long RELAPSE_WINDOW_MS = 120_000;

    private static final int RECOVERY_DELAY_GROWTH = 4;
    private static final long MAX_RECOVERY_DELAY_MS = 480_000;

    private final HostContext host;
    /** The peers that have sent a heartbeat recently. */
    private final Int2ObjectLinkedOpenHashMap<Link> links = new Int2ObjectLinkedOpenHashMap<>();

    private final SustainedLatency syncLatency = new SustainedLatency();
    private final SustainedLatency pauseDuration = new SustainedLatency();
    private SlowResource slowResource = SlowResource.SLOW_RESOURCE_NONE;
    private long intervalEndMs = Long.MIN_VALUE;
    private long fastestSyncMs = Long.MAX_VALUE;
    private long longestPauseMs;
    private long lastTickMs;
    private long lastSlowMs;
    private long recoveryDelayMs = MIN_RECOVERY_DELAY_MS;
    private long relapseWindowEndMs = Long.MIN_VALUE;
    private long slowRoundTripMs;
    private boolean needsProbes;

    SlownessMonitor(HostContext host) {
        this.host = host;
        lastTickMs = host.scheduler.getNowMs();
    }

    public SlowResource getSlowResource() {
        return slowResource;
    }

    public boolean isSlow(int node) {
        if (node == host.nodeId) {
            return slowResource != SlowResource.SLOW_RESOURCE_NONE;
        }
        Link link = links.get(node);
        return link != null && link.lastHeartbeat.getSlow();
    }

    /** Returns whether half of the links have recently had a slow round trip. Heartbeats alone are too few to confirm loss. */
    boolean needsProbes() {
        return needsProbes;
    }

    void recordSync(long latencyMs) {
        fastestSyncMs = Math.min(fastestSyncMs, latencyMs);
    }

    void onHeartbeat(int node, RaftHeartbeat heartbeat) {
        Link link = links.computeIfAbsent(node, unused -> new Link());
        link.lastHeartbeat = heartbeat;
        link.lastHeardMs = host.getNowMs();
        long roundTripMs = heartbeat.hasEchoTimeMs() ? host.scheduler.getNowMs() - heartbeat.getEchoTimeMs() : 0;
        link.maxRoundTripMs = Math.max(link.maxRoundTripMs, Math.max(0, roundTripMs));
    }

    void addLatencies(int node, RaftHeartbeat.Builder heartbeat) {
        Link link = links.get(node);
        heartbeat
                .setSlow(isSlow(host.nodeId))
                .setMaxRoundTripMs(link == null ? 0 : link.previousMaxRoundTripMs)
                .setSlowRoundTripMs(slowRoundTripMs)
                .setSlowSyncMs(syncLatency.slowThresholdMs);
    }

    void onTick() {
        long nowMs = host.getNowMs();
        longestPauseMs = Math.max(longestPauseMs, host.scheduler.getNowMs() - lastTickMs - host.getTickIntervalMs());
        lastTickMs = host.scheduler.getNowMs();
        if (nowMs < intervalEndMs) {
            return;
        }
        intervalEndMs = nowMs + INTERVAL_MS;
        endInterval();
        needsProbes =
                exceedsPeers(getMedianLinkPeakMs() - pauseDuration.maxSampleMs, RaftHeartbeat::getSlowRoundTripMs);
        SlowResource found = findSlowResource();
        if (found != SlowResource.SLOW_RESOURCE_NONE) {
            if (!isSlow(host.nodeId)) {
                recoveryDelayMs = nowMs < relapseWindowEndMs
                        ? Math.min(MAX_RECOVERY_DELAY_MS, RECOVERY_DELAY_GROWTH * recoveryDelayMs)
                        : MIN_RECOVERY_DELAY_MS;
            }
            lastSlowMs = nowMs;
            setSlowResource(found);
        } else if (isSlow(host.nodeId) && nowMs - lastSlowMs >= recoveryDelayMs) {
            relapseWindowEndMs = nowMs + RELAPSE_WINDOW_MS;
            setSlowResource(found);
        }
    }

    /** A lost heartbeat shows only in its receiver's round trips, so each link counts the longest of both ends. */
    private void endInterval() {
        links.values()
                .removeIf(link -> host.getNowMs() - link.lastHeardMs > SustainedLatency.SAMPLE_COUNT * INTERVAL_MS);
        syncLatency.addSample(fastestSyncMs == Long.MAX_VALUE ? 0 : fastestSyncMs);
        pauseDuration.addSample(longestPauseMs);
        for (Link link : links.values()) {
            if (link.maxRoundTripMs >= 0) {
                link.latency.addSample(Math.max(link.maxRoundTripMs, link.lastHeartbeat.getMaxRoundTripMs()));
                link.previousMaxRoundTripMs = link.maxRoundTripMs;
                link.maxRoundTripMs = -1;
            }
        }
        slowRoundTripMs = getLinkMinimum(latency -> latency.slowThresholdMs);
        fastestSyncMs = Long.MAX_VALUE;
        longestPauseMs = 0;
    }

    private SlowResource findSlowResource() {
        // One pause raises at most three samples, so the longest does not matter.
        long pauseMs = pauseDuration.secondLargestMs;
        if (exceedsPeers(
                getLinkMinimum(latency -> latency.confirmedValueMs) - pauseMs, RaftHeartbeat::getSlowRoundTripMs)) {
            return SlowResource.SLOW_RESOURCE_NETWORK;
        }
        return exceedsPeers(syncLatency.confirmedValueMs - pauseMs, RaftHeartbeat::getSlowSyncMs)
                ? SlowResource.SLOW_RESOURCE_DISK
                : SlowResource.SLOW_RESOURCE_NONE;
    }

    private boolean exceedsPeers(long ownLatencyMs, ToLongFunction<RaftHeartbeat> threshold) {
        long[] thresholdsMs = links.values().stream()
                .map(link -> link.lastHeartbeat)
                .mapToLong(threshold)
                .sorted()
                .toArray();
        return thresholdsMs.length >= MIN_PEER_COUNT
                && ownLatencyMs >= Math.max(MIN_LATENCY_MS, thresholdsMs[thresholdsMs.length / 2]);
    }

    private long getMedianLinkPeakMs() {
        return links.values().stream()
                .mapToLong(link -> link.latency.maxSampleMs)
                .sorted()
                .skip(links.size() / 2)
                .findFirst()
                .orElse(0);
    }

    private long getLinkMinimum(ToLongFunction<SustainedLatency> statistic) {
        return links.values().stream()
                .map(link -> link.latency)
                .mapToLong(statistic)
                .min()
                .orElse(0);
    }

    private void setSlowResource(SlowResource resource) {
        if (slowResource != resource) {
            slowResource = resource;
            LOG.info(
                    "node {} compares with its peers as {}: round_trip_ms={} sync_ms={}",
                    host.nodeId,
                    resource,
                    getLinkMinimum(latency -> latency.valueMs),
                    syncLatency.valueMs);
            // An idle group gets no tick, and so would not hand over.
            host.groups.values().forEach(HostedGroup::requestFlush);
        }
    }

    private static final class Link {
        private final SustainedLatency latency = new SustainedLatency();
        private RaftHeartbeat lastHeartbeat = RaftHeartbeat.getDefaultInstance();
        /** Negative until this interval's first heartbeat. */
        private long maxRoundTripMs = -1;

        private long previousMaxRoundTripMs;
        private long lastHeardMs;
    }

    /** The latency that 4 of the last 7 intervals have reached. */
    private static final class SustainedLatency {
        private static final int SAMPLE_COUNT = 7;
        private static final int REQUIRED_SAMPLE_COUNT = 4;

        private final long[] samplesMs = new long[SAMPLE_COUNT];
        private int nextIndex;
        private long maxSampleMs;
        private long secondLargestMs;
        private long valueMs;
        /** The value that also held an interval earlier, because the peers' intervals end at other times. */
        private long confirmedValueMs;
        /** The least value with which a peer counts as slower. It exceeds chance differences, such as under common loss. */
        private long slowThresholdMs;

        void addSample(long sampleMs) {
            samplesMs[nextIndex] = sampleMs;
            nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
            long previousValueMs = valueMs;
            long[] sortedMs = Arrays.stream(samplesMs).sorted().toArray();
            maxSampleMs = sortedMs[SAMPLE_COUNT - 1];
            secondLargestMs = sortedMs[SAMPLE_COUNT - 2];
            valueMs = sortedMs[SAMPLE_COUNT - REQUIRED_SAMPLE_COUNT];
            confirmedValueMs = Math.min(valueMs, previousValueMs);
            slowThresholdMs = Math.max(PEER_LATENCY_FACTOR * valueMs, 2 * secondLargestMs);
        }
    }
}
