package io.shardfence.coordinator.repository;

import io.shardfence.protocol.NodeMessages;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.JobReply;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.RepositoryTask;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.WorkProgress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Asks every live server what it sees at a repository's location. The servers that upload may all share the command's mistake. */
final class ServerProbes {
    /** Of hundreds of servers some are always slow, so one in this many may fail to answer. The others show what is at the location. */
    private static final int SERVERS_PER_TOLERATED_FAILURE = 10;

    /** How long the tolerated ones may take after all others have answered. */
    private static final long GRACE_MS = 3_000;

    private static final String TIMEOUT_RECORD = "probes";
    private static final String GRACE_RECORD = "probes-grace";

    private final StagedDriver driver;
    private final Consumer<List<String>> onSuccess;
    private final Set<Integer> unansweredServers = new TreeSet<>();
    private final Map<Integer, Failure> failuresByServer = new TreeMap<>();
    private final Set<String> pendingIds = new TreeSet<>();
    private int toleratedCount;
    private boolean hasBackups;
    private boolean isOpenedAnywhere;

    /** {@code isAnswered} is false for a server that is down or unreachable. */
    private record Failure(WorkProgress progress, boolean isAnswered, String reason) {}

    private ServerProbes(StagedDriver driver, Consumer<List<String>> onSuccess) {
        this.driver = driver;
        this.onSuccess = onSuccess;
    }

    /** {@code onSuccess} gets the ids of the repository's unfinished backups. Otherwise the job fails. */
    static void probeServers(StagedDriver driver, Consumer<List<String>> onSuccess) {
        new ServerProbes(driver, onSuccess).start();
    }

    private void start() {
        for (NodeInfo node : driver.context.state().getTopology().getNodesList()) {
            if (driver.context.liveness().isAlive(node.getId()) && node.getRole() == NodeRole.NODE_ROLE_SERVER) {
                unansweredServers.add(node.getId());
            } else if (node.getRole() == NodeRole.NODE_ROLE_SERVER) {
                failuresByServer.put(
                        node.getId(),
                        new Failure(WorkProgress.getDefaultInstance(), false, node.getName() + ": is down"));
            }
        }
        List<Integer> servers = List.copyOf(unansweredServers);
        toleratedCount = servers.size() / SERVERS_PER_TOLERATED_FAILURE;
        driver.job.setWaitReason("the servers to open the repository");
        driver.getScope().forEachIndex(servers.size(), index -> probeServer(servers.get(index)), () -> {});
        driver.scheduleTimeout(TIMEOUT_RECORD, driver.job.getTimeoutMs(), this::failUnansweredServers);
    }

    private void failUnansweredServers() {
        for (int server : List.copyOf(unansweredServers)) {
            recordFailure(
                    server,
                    new Failure(
                            WorkProgress.getDefaultInstance(),
                            true,
                            driver.context.liveness().getNodeName(server) + " did not open the repository within "
                                    + Math.min(driver.job.getTimeoutMs(), driver.records.getElapsedMs(TIMEOUT_RECORD))
                                    + " ms"));
        }
    }

    private void probeServer(int server) {
        driver.askServer(server, RepositoryTask.newBuilder().setProbe(true), new RemoteWork.Listener() {
            @Override
            public void onComplete(JobReply reply) {
                if (unansweredServers.remove(server)) {
                    isOpenedAnywhere = true;
                    hasBackups |= reply.getResult().getHasBackups();
                    pendingIds.addAll(reply.getResult().getPendingIdsList());
                    decideIfAnswered();
                }
            }

            @Override
            public void onFailure(Collection<JobReply> failures, String reason) {
                JobReply reply = failures.iterator().next();
                recordFailure(
                        server,
                        new Failure(
                                reply.getBackup().getProgress(), reply.getCode() == ResultCode.RESULT_CODE_OK, reason));
            }
        });
    }

    private void recordFailure(int server, Failure failure) {
        if (unansweredServers.remove(server)) {
            failuresByServer.put(server, failure);
            decideIfAnswered();
        }
    }

    private void decideIfAnswered() {
        if (!unansweredServers.isEmpty()) {
            if (unansweredServers.size() + countAnsweredFailures() <= toleratedCount) {
                driver.scheduleTimeout(GRACE_RECORD, GRACE_MS, this::failUnansweredServers);
            }
            return;
        }
        if (!isOpenedAnywhere
                && countAnsweredFailures() == 0
                && driver.repeatSilentRound(TIMEOUT_RECORD, () -> probeServers(driver, onSuccess))) {
            driver.records.removeRecord(GRACE_RECORD);
            return;
        }
        boolean needsAllViews = !hasBackups && countAnsweredFailures() > toleratedCount;
        String location = driver.job.getDescription().getRepository();
        String refusals = joinReasons(failure -> failure.progress().getRefusesLocation()
                || (!hasBackups && failure.progress().getLacksRepository()));
        String unknownViews = joinReasons(failure -> !isOpenedAnywhere || (needsAllViews && failure.isAnswered()));
        if (!refusals.isEmpty()) {
            driver.failJob(Outcomes.createRejected("some servers must not use " + location
                    + ", or they and this command see different repositories there, as with a missing mount: "
                    + refusals));
        } else if (!unknownViews.isEmpty()) {
            driver.failJob(Outcomes.createRetryable((isOpenedAnywhere
                            ? (toleratedCount == 0 ? "every live server" : "nine in ten live servers") + " must open "
                                    + location + " before its first backup"
                            : "no server could open " + location)
                    + "; is a mount missing or hung? " + unknownViews));
        } else {
            if (!failuresByServer.isEmpty()) {
                driver.job.addNotice("warning: some servers cannot upload: " + joinReasons(failure -> true));
            }
            if (!hasBackups) {
                driver.job.addNotice("taking the first backup in " + location);
            }
            driver.setServersWithoutAccess(failuresByServer.keySet());
            onSuccess.accept(List.copyOf(pendingIds));
        }
    }

    private long countAnsweredFailures() {
        return failuresByServer.values().stream().filter(Failure::isAnswered).count();
    }

    private String joinReasons(Predicate<Failure> filter) {
        return NodeMessages.joinMessages(failuresByServer.values().stream()
                .filter(filter)
                .map(Failure::reason)
                .toList());
    }
}
