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
    private final KeptCopies keptCopies;
    private final Map<String, JobDriver> drivers = new LinkedHashMap<>();
    private long lastTickMs;

    JobDrivers(
            LeaderContext context,
            Proposer proposer,
            MoveOpener opener,
            Cutover cutover,
            ShardLoads loads,
            DirectiveSender directives,
            KeptCopies keptCopies) {
        this.context = context;
        this.proposer = proposer;
        this.opener = opener;
        this.cutover = cutover;
        this.loads = loads;
        this.directives = directives;
        this.keptCopies = keptCopies;
        lastTickMs = context.getNowMs();
    }

    JobDriver getDriver(ActiveJob job) {
        return getDriver(job.getId(), !job.isDrain());
    }

    JobDriver getDriver(String job, boolean isReshard) {
        return drivers.computeIfAbsent(
                job,
                id -> isReshard
                        ? new ReshardDriver(id, context, proposer, opener, cutover, directives)
                        : new DrainDriver(id, context, proposer, opener, loads, keptCopies));
    }

    /** Older jobs get slots first. */
    void advanceJobs() {
        for (ActiveJob job : context.state().jobs.getActive()) {
            JobDriver driver = getDriver(job);
            if (driver.throttle.getBytesPerSecond() != job.getDescription().getBytesPerSecond()) {
                shareRate(job, driver);
            }
            publishLatencyBudget(job, driver);
            if (context.state().canOpenMoves(job.getId())) {
                int slotCount = opener.getSlotCount(job.getId());
                driver.advanceJob(job);
                if (opener.getSlotCount(job.getId()) > slotCount) {
                    shareRate(job, driver);
                }
            }
        }
    }

    void onTick() {
        long elapsedMs = context.getNowMs() - lastTickMs;
        lastTickMs += elapsedMs;
        for (ActiveJob job : context.state().jobs.getActive()) {
            JobDriver driver = getDriver(job);
            driver.throttle.addCredit(elapsedMs);
            shareRate(job, driver);
            if (!context.state().canOpenMoves(job.getId())) {
                driver.meter.restart();
            }
        }
        drivers.values()
                .removeIf(driver ->
                        driver.copies.isEmpty() && context.state().jobs.findActive(driver.id) == null);
    }

    private void publishLatencyBudget(ActiveJob job, JobDriver driver) {
        if (!driver.latencyBudgetUs.equals(job.findLatencyBudgetUs())) {
            driver.latencyBudgetUs = job.findLatencyBudgetUs();
            driver.copies.stream().filter(tracked -> tracked.copy.isOpen()).forEach(directives::publishCopy);
        }
    }

    private void shareRate(ActiveJob job, JobDriver driver) {
        if (driver.throttle.shareRate(
                job.getDescription().getBytesPerSecond(),
                driver.copies,
                opener.getSlotCount(job.getId()),
                context.getNowMs())) {
            driver.copies.stream()
                    .filter(tracked -> tracked.copy.isOpen())
                    .forEach(tracked -> directives.markChanged(tracked.copy.getDonor()));
        }
    }
}
