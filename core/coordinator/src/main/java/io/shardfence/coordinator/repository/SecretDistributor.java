package io.shardfence.coordinator.repository;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.state.ActiveJob;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.JobMessage;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.RepositoryLocation;
import io.shardfence.protocol.wire.RepositorySecrets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Keeps the secrets of the active repository jobs in the memory of the leader and of every server. A command hands them to the leader,
 * and a later leader gets them back from any server.
 */
final class SecretDistributor {
    /** A restarted server waits at most this long for them. */
    private static final long SEND_INTERVAL_MS = 2_000;

    /** A stop waits for the tick, in which a message to each of 1,000 servers would take 65 ms. */
    private static final int MAX_RESENDS_PER_TICK = 64;

    private static final long REQUEST_INTERVAL_MS = 250;
    private static final int SERVERS_PER_REQUEST = 16;

    private final LeaderContext context;
    private final Map<String, RepositorySecrets> secretsByJob = new TreeMap<>();
    /** A server has found their current session token expired. */
    private final Set<String> jobsWithExpiredToken = new TreeSet<>();

    private final ArrayDeque<Integer> resendQueue = new ArrayDeque<>();

    private long nextSendMs = Long.MIN_VALUE;
    private long nextRequestMs = Long.MIN_VALUE;
    private int nextServerIndex;

    SecretDistributor(LeaderContext context) {
        this.context = context;
    }

    RepositorySecrets getSecrets(String job) {
        return secretsByJob.getOrDefault(job, RepositorySecrets.getDefaultInstance());
    }

    boolean lacksSecrets(ActiveJob job) {
        return job.getRepositoryJob().getCommand().getSubmission().getHasSecrets()
                && !secretsByJob.containsKey(job.getId());
    }

    /** Takes the secrets of a command. They replace those of its job, and of every job on the same repository whose token has expired. */
    void replaceSecrets(ActiveJob receiver, RepositorySecrets secrets) {
        for (ActiveJob job : context.state().jobs.listRepositoryJobs()) {
            if (job.getId().equals(receiver.getId())
                    || (hasExpiredToken(job.getId()) && getRepository(job).equals(getRepository(receiver)))) {
                if (!secrets.equals(secretsByJob.put(job.getId(), secrets))) {
                    jobsWithExpiredToken.remove(job.getId());
                }
                sendToServers(JobMessage.newBuilder().setJob(job.getId()).setSecrets(secrets));
            }
        }
    }

    boolean hasExpiredToken(String job) {
        return jobsWithExpiredToken.contains(job);
    }

    /** Takes a server's report that the token with {@code expiredTokenHash} has expired. */
    void recordExpiredToken(int expiredTokenHash) {
        secretsByJob.keySet().stream()
                .filter(job -> findTokenHash(job).equals(OptionalInt.of(expiredTokenHash)))
                .forEach(jobsWithExpiredToken::add);
    }

    /** See {@code WorkProgress.expired_token_hash}. */
    OptionalInt findTokenHash(String job) {
        String token = getSecrets(job).getS3SessionToken();
        return token.isEmpty() ? OptionalInt.empty() : OptionalInt.of(token.hashCode());
    }

    private static RepositoryLocation getRepository(ActiveJob job) {
        return job.getRepositoryJob().getCommand().getRepository();
    }

    void onSecrets(String job, RepositorySecrets secrets) {
        if (context.state().jobs.findActive(job) != null) {
            secretsByJob.putIfAbsent(job, secrets);
        }
    }

    void onTick(List<ActiveJob> jobs) {
        long nowMs = context.getNowMs();
        // The servers wait for empty secrets too.
        jobs.stream()
                .filter(job -> !lacksSecrets(job))
                .forEach(job -> onSecrets(job.getId(), RepositorySecrets.getDefaultInstance()));
        if (nowMs >= nextSendMs && resendQueue.isEmpty()) {
            nextSendMs = nowMs + SEND_INTERVAL_MS;
            resendQueue.addAll(listLiveServers(context));
        }
        for (int count = 0; count < MAX_RESENDS_PER_TICK && !resendQueue.isEmpty(); count++) {
            int server = resendQueue.remove();
            if (!context.liveness().isAlive(server)) {
                continue;
            }
            secretsByJob.forEach((job, secrets) -> sendMessage(
                    context, server, JobMessage.newBuilder().setJob(job).setSecrets(secrets)));
        }
        if (nowMs >= nextRequestMs) {
            nextRequestMs = nowMs + REQUEST_INTERVAL_MS;
            jobs.stream().filter(this::lacksSecrets).forEach(this::requestSecrets);
        }
    }

    /** Forgets the secrets of every job but {@code neededJobs}. */
    void retainJobs(Set<String> neededJobs) {
        for (String job : List.copyOf(secretsByJob.keySet())) {
            if (!neededJobs.contains(job)) {
                secretsByJob.remove(job);
                jobsWithExpiredToken.remove(job);
                sendToServers(JobMessage.newBuilder().setJob(job).setEnded(true));
            }
        }
    }

    private void requestSecrets(ActiveJob job) {
        List<Integer> servers = listLiveServers(context);
        for (int count = 0; count < Math.min(SERVERS_PER_REQUEST, servers.size()); count++) {
            nextServerIndex = (nextServerIndex + 1) % servers.size();
            sendMessage(
                    context,
                    servers.get(nextServerIndex),
                    JobMessage.newBuilder().setJob(job.getId()).setRequestsSecrets(true));
        }
    }

    private void sendToServers(JobMessage.Builder message) {
        listLiveServers(context).forEach(server -> sendMessage(context, server, message));
    }

    static List<Integer> listLiveServers(LeaderContext context) {
        return context.state().getTopology().getNodesList().stream()
                .filter(node -> node.getRole() == NodeRole.NODE_ROLE_SERVER
                        && context.liveness().isAlive(node.getId()))
                .map(NodeInfo::getId)
                .toList();
    }

    static void sendMessage(LeaderContext context, int server, JobMessage.Builder message) {
        context.env()
                .network()
                .send(
                        server,
                        Lane.CONTROL,
                        Envelope.newBuilder().setJob(message).build());
    }
}
