package io.shardfence.coordinator.repository;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.BackupScheduleState;
import io.shardfence.protocol.wire.JobReply;
import io.shardfence.protocol.wire.JobStep;
import io.shardfence.protocol.wire.MarkRepository;
import io.shardfence.protocol.wire.MarkerWrite;
import io.shardfence.protocol.wire.RepositoryTask;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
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
    private static final String WRITE_RECORD = "marker-write";
    private static final String TIMEOUT_RECORD = "marker-vote";
    private static final String WAIT_REASON = "the servers to open the repository";

    private final StagedDriver driver;
    private final MarkerWrite write;
    private final Set<Integer> unansweredServers = new TreeSet<>();
    private final List<Integer> serversWithoutMarker = new ArrayList<>();
    private int serverCount;
    private int findCount;
    private boolean hasAnyReply;

    private MarkerVote(StagedDriver driver, MarkerWrite write) {
        this.driver = driver;
        this.write = write;
    }

    /** Starts the vote, or continues that of an earlier leader. Some server must be usable. */
    static void startVote(StagedDriver driver) {
        driver.records
                .findRecord(WRITE_RECORD)
                .ifPresentOrElse(
                        record -> new MarkerVote(driver, record.getMarkerWrite()).writeMarker(),
                        () -> startRound(driver, 1, driver.listUsableServers()));
    }

    /** The writers are logged first, because a second leader that selected another could put one marker into two repositories. */
    private static void startRound(StagedDriver driver, int round, List<Integer> candidates) {
        List<Integer> writers = new ArrayList<>(candidates);
        Collections.rotate(writers, driver.context.env().random().nextInt(writers.size()));
        MarkerWrite write = MarkerWrite.newBuilder()
                .setRequest(createRequest(driver))
                .setRound(round)
                .addAllWriters(writers.subList(0, Math.min(StagedDriver.MAX_CANDIDATE_COUNT, writers.size())))
                .build();
        driver.records.removeRecord(TIMEOUT_RECORD);
        driver.records.putRecord(driver.records.editRecord(WRITE_RECORD).setMarkerWrite(write));
        driver.job.logRecords();
        driver.continueWith(new MarkerVote(driver, write)::writeMarker);
    }

    private static MarkRepository createRequest(StagedDriver driver) {
        RandomGenerator random = driver.context.env().random();
        String repositoryId = driver.job.getAccess().getRepositoryId();
        return MarkRepository.newBuilder()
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

    private void writeMarker() {
        driver.job.setWaitReason(WAIT_REASON);
        driver.runTask(
                RepositoryTask.newBuilder()
                        .setMark(write.getRequest().toBuilder().setWrites(true)),
                write.getWritersList(),
                0,
                written -> driver.waitUntil(
                        "a live server", () -> !driver.listUsableServers().isEmpty(), this::askServers),
                driver::failJob);
    }

    private void askServers() {
        driver.job.setWaitReason(WAIT_REASON);
        List<Integer> servers = driver.listUsableServers();
        serverCount = servers.size();
        unansweredServers.addAll(servers);
        driver.getScope().forEachIndex(serverCount, index -> askServer(servers.get(index)), () -> {});
        driver.scheduleTimeout(TIMEOUT_RECORD, driver.job.getTimeoutMs(), () -> {
            if (!unansweredServers.isEmpty()) {
                endVote();
            }
        });
    }

    private void askServer(int server) {
        driver.askServer(server, RepositoryTask.newBuilder().setMark(write.getRequest()), new RemoteWork.Listener() {
            @Override
            public void onComplete(JobReply reply) {
                hasAnyReply = true;
                recordAnswer(
                        server,
                        reply.getResult().getHasMarker() ? () -> findCount++ : () -> serversWithoutMarker.add(server));
            }

            @Override
            public void onFailure(Collection<JobReply> failures, String reason) {
                hasAnyReply |= !failures.contains(JobReply.getDefaultInstance());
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
            driver.endStage(JobStep.newBuilder().setMarker(write.getRequest().getMarker()));
        } else if (write.getRound() < MAX_WRITER_COUNT && !serversWithoutMarker.isEmpty()) {
            startRound(driver, write.getRound() + 1, serversWithoutMarker);
        } else if (hasAnyReply
                || !driver.repeatSilentRound(TIMEOUT_RECORD, new MarkerVote(driver, write)::askServers)) {
            driver.failJob(Outcomes.createRetryable("only " + findCount + " of " + serverCount
                    + " servers find a file that one of them has written to "
                    + driver.job.getDescription().getRepository()
                    + "; do some see a copy of the repository?"));
        }
    }
}
