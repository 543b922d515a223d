package io.shardfence.simulator.campaign;

import io.shardfence.simulator.Race;
import io.shardfence.simulator.RunResult;
import io.shardfence.simulator.SeededRun;
import io.shardfence.simulator.cluster.RuleSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs consecutive seeds on several threads. It counts them in order, so its report does not depend on the threads. */
public final class Campaign {
    /** The rarest probe is hit by a few seeds in a thousand, so fewer seeds could miss it by chance. */
    public static final int MIN_SEEDS_FOR_PROBES = 5_000;

    private static final int QUEUED_SEEDS_PER_THREAD = 16;
    /** One seed in this many runs twice, to check that it is deterministic. */
    private static final int REPEAT_INTERVAL = 100;

    private final @Nullable Race race;
    private final int maxFailureCount;
    private final Map<String, Long> probeSeedCounts = new TreeMap<>();
    private final List<CampaignReport.Failure> failures = new ArrayList<>();
    private long seedCount;
    private long traceHash;
    private long eventCount;
    private long simulatedMs;
    private long committedMoveCount;
    private long operationCount;

    private Campaign(@Nullable Race race, int maxFailureCount) {
        this.race = race;
        this.maxFailureCount = maxFailureCount;
        Probes.listNames().forEach(name -> probeSeedCounts.put(name, 0L));
    }

    /** Ends early after {@code maxFailureCount} failed seeds. Without a race, the nodes have the production rules. */
    public static CampaignReport runSeeds(
            long firstSeed, long seedCount, @Nullable Race race, int threadCount, int maxFailureCount) {
        long startNs = System.nanoTime();
        Campaign campaign = new Campaign(race, maxFailureCount);
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            campaign.runInOrder(executor, firstSeed, seedCount, threadCount * QUEUED_SEEDS_PER_THREAD);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the campaign was interrupted", e);
        } catch (ExecutionException e) {
            throw new IllegalStateException("seed " + (firstSeed + campaign.seedCount) + " did not complete", e);
        } finally {
            executor.shutdownNow();
        }
        return campaign.createReport(
                firstSeed, Math.max(1, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs)));
    }

    static SeededRun createRun(long seed, @Nullable Race race) {
        return new SeededRun(seed, race == null ? RuleSet.PRODUCTION : race);
    }

    private void runInOrder(ExecutorService executor, long firstSeed, long maxSeedCount, int maxQueueLength)
            throws InterruptedException, ExecutionException {
        Deque<Future<List<RunResult>>> queue = new ArrayDeque<>();
        while (seedCount < maxSeedCount && failures.size() < maxFailureCount) {
            while (queue.size() < maxQueueLength && seedCount + queue.size() < maxSeedCount) {
                long seed = firstSeed + seedCount + queue.size();
                queue.add(executor.submit(
                        () -> Stream.generate(() -> createRun(seed, race).run())
                                .limit(seed % REPEAT_INTERVAL == 0 ? 2 : 1)
                                .toList()));
            }
            addResults(queue.remove().get());
        }
    }

    private void addResults(List<RunResult> repetitions) {
        RunResult result = repetitions.get(0);
        seedCount++;
        traceHash = traceHash * 31 + result.traceHash();
        eventCount += result.eventCount();
        simulatedMs += result.simulatedMs();
        committedMoveCount += result.committedMoveCount();
        operationCount += result.operationCount();
        result.probeCounts().keySet().forEach(probe -> probeSeedCounts.merge(Probes.getName(probe), 1L, Long::sum));
        Optional<String> violation =
                repetitions.stream().allMatch(repetition -> repetition.traceHash() == result.traceHash())
                        ? result.describeFailure()
                        : Optional.of("Determinism: two runs of the seed have different trace hashes");
        String replayCommand =
                "./shardfence simulate --seed " + result.seed() + (race == null ? "" : " --race " + race.getName());
        violation.ifPresent(text -> failures.add(new CampaignReport.Failure(result.seed(), text, replayCommand)));
    }

    private CampaignReport createReport(long firstSeed, long elapsedMs) {
        List<String> missedProbes = probeSeedCounts.entrySet().stream()
                .filter(entry -> entry.getValue() == 0)
                .map(Map.Entry::getKey)
                .toList();
        boolean ok = failures.isEmpty() && (missedProbes.isEmpty() || race != null || seedCount < MIN_SEEDS_FOR_PROBES);
        return new CampaignReport(
                ok,
                firstSeed,
                seedCount,
                HexFormat.of().toHexDigits(traceHash),
                eventCount,
                eventCount * 1000 / elapsedMs,
                simulatedMs / (double) TimeUnit.HOURS.toMillis(1),
                elapsedMs,
                committedMoveCount,
                operationCount,
                failures,
                missedProbes,
                probeSeedCounts);
    }
}
