package io.shardfence.coordinator.repository;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.BackupScheduleState;
import io.shardfence.protocol.wire.JobReply;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.MarkRepository;
import io.shardfence.protocol.wire.RepositoryTask;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Gives a scheduled job a marker of its own, because a copy of the repository may have that of the schedule. One server writes it, and
 * may see such a copy itself. So the marker counts only if most of the servers with a current repository find it.
 */
final class MarkerVote {
    private static final int MAX_WRITER_COUNT = 3;

    private final StagedDriver driver;
    private final int writerCount;
    private final MarkRepository request;
    private final Set<Integer> unansweredServers = new TreeSet<>();
    private final List<Integer> serversWithoutMarker = new ArrayList<>();
    private int serverCount;
    private int findCount;

    MarkerVote(StagedDriver driver) {
        this(driver, 1);
    }

    private MarkerVote(StagedDriver driver, int writerCount) {
        this.driver = driver;
        this.writerCount = writerCount;
        RandomGenerator random = driver.context.env().random();
        String repositoryId = driver.job.getAccess().getRepositoryId();
        request = MarkRepository.newBuilder()
                .setMarker(new UUID(random.nextLong(), random.nextLong()).toString())
                .setMinBackupId(driver.context
                        .state()
                        .schedule
                        .findSchedule()
                        .filter(record -> record.getSchedule()
                                .getRepository()
                                .getRepositoryId()
                                .equals(repositoryId))
                        .map(BackupScheduleState::getBackup)
                        .orElse(""))
                .build();
    }

    void start() {
        writeMarker(driver.listUsableServers());
    }

    private void writeMarker(List<Integer> candidates) {
        driver.job.setWaitReason("the servers to open the repository");
        driver.runTask(
                RepositoryTask.newBuilder().setMark(request.toBuilder().setWrites(true)),
                candidates,
                driver.context.env().random().nextInt(candidates.size()),
                written -> askServers(),
                driver::failJob);
    }

    private void askServers() {
        List<Integer> servers = driver.listUsableServers();
        serverCount = servers.size();
        unansweredServers.addAll(servers);
        driver.getScope().forEachIndex(serverCount, index -> askServer(servers.get(index)), () -> {});
        driver.getScope().scheduleAction(driver.job.getTimeoutMs(), () -> {
            if (serverCount == 0 || !unansweredServers.isEmpty()) {
                endVote();
            }
        });
    }

    private void askServer(int server) {
        RemoteWork.startWork(
                driver.getScope(),
                List.of(server),
                0,
                driver.createTaskCalls(RepositoryTask.newBuilder().setMark(request)),
                new RemoteWork.Listener() {
                    @Override
                    public void onComplete(JobReply reply) {
                        recordAnswer(
                                server,
                                reply.getResult().getHasMarker()
                                        ? () -> findCount++
                                        : () -> serversWithoutMarker.add(server));
                    }

                    @Override
                    public void onFailure(Collection<JobReply> failures, String reason) {
                        recordAnswer(server, () -> {});
                    }
                });
    }

    private void recordAnswer(int server, Runnable counter) {
        if (unansweredServers.remove(server)) {
            counter.run();
            if (2 * findCount > serverCount || unansweredServers.isEmpty()) {
                endVote();
            }
        }
    }

    private void endVote() {
        unansweredServers.clear();
        if (findCount > serversWithoutMarker.size()) {
            driver.job.setWaitReason("");
            driver.endStage(JobStep.newBuilder().setMarker(request.getMarker()));
        } else if (writerCount < MAX_WRITER_COUNT && !serversWithoutMarker.isEmpty()) {
            new MarkerVote(driver, writerCount + 1).writeMarker(serversWithoutMarker);
        } else {
            driver.failJob(Outcomes.createRetryable("only " + findCount + " of " + serverCount
                    + " servers find a file that one of them has written to "
                    + driver.job.getDescription().getRepository()
                    + "; do some see a copy of the repository?"));
        }
    }
}
