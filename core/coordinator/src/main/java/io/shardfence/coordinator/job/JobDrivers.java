package io.shardfence.coordinator.job;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.move.Cutover;
import io.shardfence.coordinator.move.DirectiveSender;
import io.shardfence.coordinator.move.JobBackoffs;
import io.shardfence.coordinator.move.JobDriver;
import io.shardfence.coordinator.move.KeptCopies;
import io.shardfence.coordinator.move.MoveOpener;
import io.shardfence.coordinator.move.ShardLoads;
import io.shardfence.coordinator.state.ActiveJob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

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
    private final DrainRecipients.Shared drainRankings = new DrainRecipients.Shared();
    private final ThrottleLedger ledger;
    private final JobBackoffs backoffs;
    private long lastTickMs;
    private boolean isFirstTick = true;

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
        ledger = new ThrottleLedger(context);
        backoffs = new JobBackoffs(context);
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
                        : new DrainDriver(id, context, proposer, opener, loads, keptCopies, drainRankings));
    }

    /** Older jobs get slots first, except those whose moves have just stalled. All drains have the age of the oldest. */
    public void advanceJobs() {
        drainRankings.beginTurn();
        List<ActiveJob> drains = new ArrayList<>();
        for (ActiveJob job : context.state().jobs.getActive()) {
            JobDriver driver = getDriver(job);
            if (driver.throttle.getBytesPerSecond() != job.getDescription().getBytesPerSecond()) {
                shareRate(job, driver);
            }
            publishLatencyBudget(job, driver);
            // An inherited catch-up keeps its slot.
            driver.yieldsSlots = backoffs.yieldsSlots(job.getId()) && context.isLeadershipWitnessed();
            if (job.isDrain() && !driver.yieldsSlots && context.state().canOpenMoves(job.getId())) {
                drains.add(job);
            }
        }
        for (ActiveJob job : context.state().jobs.getActive()) {
            if (!drains.isEmpty() && job.equals(drains.get(0))) {
                advanceDrains(drains);
            } else if (!job.isDrain() || getDriver(job).yieldsSlots) {
                advanceJob(job, getDriver(job));
            }
        }
    }

    /**
     * A drain has one donor, which sends a few copies at a time, so drains share their slots evenly. What one cannot use goes to
     * those that have the fewest.
     */
    private void advanceDrains(List<ActiveJob> drains) {
        ToIntFunction<ActiveJob> getSlotCount = job -> opener.getSlotCount(job.getId());
        int totalCount = opener.getFreeSlotCount()
                + drains.stream().mapToInt(getSlotCount).sum();
        List<ActiveJob> sorted = new ArrayList<>(drains);
        sorted.sort(Comparator.comparingInt(getSlotCount));
        sorted.forEach(job -> advanceDrain(job, Math.max(1, (totalCount + drains.size() - 1) / drains.size())));
        sorted.stream()
                .filter(job -> opener.getFreeSlotCount() > 0 && drains.size() > 1)
                .forEach(job -> advanceDrain(job, Integer.MAX_VALUE));
    }

    private void advanceDrain(ActiveJob job, int maxSlotCount) {
        DrainDriver driver = (DrainDriver) getDriver(job);
        driver.maxSlotCount = maxSlotCount;
        advanceJob(job, driver);
        driver.maxSlotCount = Integer.MAX_VALUE;
    }

    /** Must run after the other jobs and the balancer have taken their slots. */
    public void advanceYieldingJobs() {
        for (ActiveJob job : context.state().jobs.getActive()) {
            JobDriver driver = getDriver(job);
            if (driver.yieldsSlots) {
                driver.yieldsSlots = false;
                advanceJob(job, driver);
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
            if (isFirstTick) {
                ledger.inheritExcess(job, driver);
            }
            ledger.updateRecord(job, driver);
            if (!context.canOpenMoves(job.getId())) {
                driver.meter.restart();
            }
        }
        isFirstTick = false;
        ledger.removeOutdatedRecords();
        backoffs.removeRecordsOfEndedJobs();
        drivers.values()
                .removeIf(driver ->
                        driver.copies.isEmpty() && context.state().jobs.findActive(driver.id) == null);
    }

    private void advanceJob(ActiveJob job, JobDriver driver) {
        if (!context.state().canOpenMoves(job.getId())) {
            return;
        }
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
