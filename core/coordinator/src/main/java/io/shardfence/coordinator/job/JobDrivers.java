package io.shardfence.coordinator.job;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.move.Cutover;
import io.shardfence.coordinator.move.DirectiveSender;
import io.shardfence.coordinator.move.JobDriver;
import io.shardfence.coordinator.move.KeptCopies;
import io.shardfence.coordinator.move.MoveOpener;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.state.ActiveJob;
import java.util.LinkedHashMap;
import java.util.Map;

/** The drivers of the jobs that are active or still have moves. */
public final class JobDrivers {
    private final LeaderContext context;
    private final Proposer proposer;
    private final MoveOpener opener;
    private final Cutover cutover;
    private final ShardLoads loads;
    private final DirectiveSender directives;
    private final KeptCopies keptCopies;
    private final Map<String, JobDriver> drivers = new LinkedHashMap<>();
    private long lastTickMs;

    public JobDrivers(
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

    public JobDriver getDriver(ActiveJob job) {
        return getDriver(job.getId(), !job.isDrain());
    }

    public JobDriver getDriver(String job, boolean isReshard) {
        return drivers.computeIfAbsent(
                job,
                id -> isReshard
                        ? new ReshardDriver(id, context, proposer, opener, cutover, directives)
                        : new DrainDriver(id, context, proposer, opener, loads, keptCopies));
    }

    /** Older jobs get slots first. */
    public void advanceJobs() {
        for (ActiveJob job : context.state().jobs.getActive()) {
            JobDriver driver = getDriver(job);
            if (driver.throttle.getBytesPerSecond() != job.getDescription().getBytesPerSecond()) {
                shareRate(job, driver);
            }
            publishLatencyBudget(job, driver);
            if (context.state().canOpenMoves(job.getId())) {
                int slotCount = opener.getSlotCount(job.getId());
                if (context.isLeadershipWitnessed()) {
                    driver.advanceJob(job);
                } else {
                    // The witnesses answer the term's first lists, which would otherwise interrupt every catch-up.
                    driver.admitCatchUps(job);
                }
                if (opener.getSlotCount(job.getId()) > slotCount) {
                    shareRate(job, driver);
                }
            }
        }
    }

    public void onTick() {
        long elapsedMs = context.getNowMs() - lastTickMs;
        lastTickMs += elapsedMs;
        for (ActiveJob job : context.state().jobs.getActive()) {
            JobDriver driver = getDriver(job);
            driver.throttle.addCredit(elapsedMs);
            shareRate(job, driver);
            if (!context.canOpenMoves(job.getId())) {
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
