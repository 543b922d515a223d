package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.ActiveJob;
import java.util.LinkedHashMap;
import java.util.Map;

/** The drivers of the jobs that are active or still have moves. */
final class JobDrivers {
    private final LeaderContext context;
    private final Proposer proposer;
    private final MoveOpener opener;
    private final Cutover cutover;
    private final ShardLoads loads;
    private final DirectiveSender directives;
    private final Map<String, JobDriver> drivers = new LinkedHashMap<>();
    private long lastTickMs;

    JobDrivers(
            LeaderContext context,
            Proposer proposer,
            MoveOpener opener,
            Cutover cutover,
            ShardLoads loads,
            DirectiveSender directives) {
        this.context = context;
        this.proposer = proposer;
        this.opener = opener;
        this.cutover = cutover;
        this.loads = loads;
        this.directives = directives;
        lastTickMs = context.getNowMs();
    }

    JobDriver getDriver(ActiveJob job) {
        return getDriver(job.getId(), !job.isDrain());
    }

    JobDriver getDriver(String job, boolean isReshard) {
        return drivers.computeIfAbsent(
                job,
                id -> isReshard
                        ? new ReshardDriver(id, context, proposer, opener, cutover)
                        : new DrainDriver(id, context, proposer, opener, loads));
    }

    /** Older jobs get slots first. */
    void advanceJobs() {
        for (ActiveJob job : context.state().jobs.getActive()) {
            JobDriver driver = getDriver(job);
            if (driver.throttle.getBytesPerSecond() != job.getDescription().getBytesPerSecond()) {
                updateThrottle(job, driver, 0);
            }
            if (context.state().canOpenMoves(job.getId())) {
                driver.advanceJob(job);
            }
        }
    }

    void onTick() {
        long elapsedMs = context.getNowMs() - lastTickMs;
        lastTickMs += elapsedMs;
        context.state().jobs.getActive().forEach(job -> updateThrottle(job, getDriver(job), elapsedMs));
        drivers.values()
                .removeIf(driver ->
                        driver.copies.isEmpty() && context.state().jobs.findActive(driver.id) == null);
    }

    private void updateThrottle(ActiveJob job, JobDriver driver, long elapsedMs) {
        if (driver.throttle.updateLimits(
                job.getDescription().getBytesPerSecond(), opener.getSlotCount(job.getId()), elapsedMs)) {
            driver.copies.stream()
                    .filter(tracked -> tracked.copy.holdsSlot())
                    .forEach(tracked -> directives.markChanged(tracked.copy.getDonor()));
        }
    }
}
