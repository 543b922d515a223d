package io.shardfence.shard.copy;

import io.shardfence.protocol.wire.StagingReport;
import io.shardfence.raft.Replica;
import io.shardfence.shard.context.ServerContext;
import io.shardfence.shard.state.Copy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The latest report of each member, from which a recipient's leader decides to confirm or prepare a copy. */
final class StagingReports {
    /** Members repeat their reports, so one that is older may describe a state that was discarded. */
    private static final long MAX_REPORT_AGE_MS = 1_000;

    private final ServerContext server;
    private final Replica replica;
    private final Map<Integer, Received> reports = new TreeMap<>();

    private record Received(StagingReport report, long timeMs) {}

    StagingReports(ServerContext server, Replica replica) {
        this.server = server;
        this.replica = replica;
    }

    void recordReport(int node, StagingReport report) {
        reports.put(node, new Received(report, server.getNowMs()));
    }

    /** Returns whether all {@code presentNodes} store {@code copy} completely, and include a quorum of the voters. */
    boolean canConfirm(Copy copy, List<Integer> presentNodes) {
        return presentNodes.stream().allMatch(node -> storesCopy(node, copy)) && isQuorum(presentNodes::contains);
    }

    /** Returns whether a quorum of the voters stores {@code copy} completely. Disks may have been lost since its confirmation. */
    boolean canPrepare(Copy copy) {
        return isQuorum(node -> storesCopy(node, copy));
    }

    private boolean isQuorum(Predicate<Integer> isHolder) {
        List<Integer> voters = replica.getVoters();
        return server.rules()
                .isConfirmationQuorum(voters.stream().filter(isHolder).count(), voters.size());
    }

    private boolean storesCopy(int node, Copy copy) {
        Received received = reports.get(node);
        return received != null
                && server.getNowMs() - received.timeMs() < MAX_REPORT_AGE_MS
                && received.report().getIncarnation() >= replica.getIncarnation(node)
                && received.report().getCopiesList().stream()
                        .anyMatch(staged -> copy.isCurrent(staged) && !staged.hasGap());
    }
}
