package io.shardfence.backup.job;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ProbeRepository;
import io.shardfence.protocol.wire.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Asks every server what it sees at a repository's location. The servers that upload may all share the command's mistake. */
final class ServerProbes {
    private ServerProbes() {}

    /**
     * Returns the ids of the servers that did not open the repository within {@code timeout}.
     *
     * @throws AdminException {@code rejected} if a server's view may be the right one, or {@code retryable} if this
     *     is the first backup and the view of a live server is unknown
     */
    static Set<Integer> probeServers(
            ShardfenceClient client,
            Topology topology,
            ProbeRepository probe,
            Duration timeout,
            Consumer<String> notices)
            throws InterruptedException {
        BackupQuery query = BackupQuery.newBuilder().setProbe(probe).build();
        Map<NodeInfo, RemoteWork> probes = new LinkedHashMap<>();
        for (NodeInfo node : topology.getNodesList()) {
            if (node.getRole() == NodeRole.NODE_ROLE_SERVER) {
                probes.put(node, new RemoteWork(client, topology, 0, query, List.of(node.getId()), Duration.ZERO));
            }
        }
        Set<Integer> failedNodes = new HashSet<>();
        List<String> refusals = new ArrayList<>();
        List<String> unknownViews = new ArrayList<>();
        long startNs = System.nanoTime();
        while (!probes.isEmpty() && System.nanoTime() - startNs < timeout.toNanos()) {
            Thread.sleep(RemoteWork.POLL_INTERVAL_MS);
            probes.entrySet().removeIf(entry -> {
                try {
                    return entry.getValue().poll().getComplete();
                } catch (AdminException e) {
                    if (e.getOutcome().getStatus() == OutcomeStatus.OUTCOME_STATUS_REJECTED) {
                        refusals.add(e.getOutcome().getReason());
                    } else if (probe.getFirstBackup() && entry.getValue().isLastQueryAnswered()) {
                        unknownViews.add(e.getOutcome().getReason());
                    } else {
                        notices.accept(
                                "warning: cannot upload from " + e.getOutcome().getReason());
                    }
                    failedNodes.add(entry.getKey().getId());
                    return true;
                }
            });
        }
        if (!refusals.isEmpty()) {
            throw Failures.createRejected(
                    "some servers must not use " + probe.getRepository().getLocation()
                            + ", or they and this command see different repositories there, as with a missing mount: "
                            + String.join("; ", refusals));
        }
        probes.forEach((node, work) -> {
            String reason = node.getName() + " did not open the repository within " + timeout.toMillis() + " ms";
            if (probe.getFirstBackup() && work.isLastQueryAnswered()) {
                unknownViews.add(reason);
            } else {
                notices.accept("warning: " + reason);
            }
            failedNodes.add(node.getId());
        });
        if (!unknownViews.isEmpty()) {
            throw Failures.createRetryable("every live server must open "
                    + probe.getRepository().getLocation() + " before its first backup; is a mount missing or hung? "
                    + String.join("; ", unknownViews));
        }
        return failedNodes;
    }
}
