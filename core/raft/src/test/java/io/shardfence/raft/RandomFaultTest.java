package io.shardfence.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.shardfence.protocol.wire.RaftMessage;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Run other seeds with {@code -Draft.firstSeed=N -Draft.seedCount=N}. */
class RandomFaultTest {
    private static final long FIRST_SEED = Long.getLong("raft.firstSeed", 0);
    private static final long SEED_COUNT = Long.getLong("raft.seedCount", 150);
    private static final int SLOW_STORE_SEED_INTERVAL = 10;
    private static final long SLOW_STORE_WRITE_COST_US = 500;

    @Test
    void staysSafeAndLiveAndHitsEveryProbe() {
        Set<RaftProbe> restoreProbes = EnumSet.noneOf(RaftProbe.class);
        Set<RaftProbe> probes = EnumSet.noneOf(RaftProbe.class);
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            probes.addAll(runSeed(seed).probeCounts.keySet());
            probes.addAll(runSeed(seed, 0, true).probeCounts.keySet());
            restoreProbes.addAll(
                    new RandomRestoreRun(seed, false).run().probeCounts.keySet());
            new RandomRestoreRun(seed, true).run();
            if (seed % SLOW_STORE_SEED_INTERVAL == 0) {
                probes.addAll(runSeed(seed, SLOW_STORE_WRITE_COST_US, false)
                        .probeCounts
                        .keySet());
            }
        }

        assertThat(probes).isEqualTo(EnumSet.complementOf(EnumSet.of(RaftProbe.DIVERGED_LOG_REPLACED)));
        assertThat(restoreProbes).contains(RaftProbe.DIVERGED_LOG_REPLACED);
    }

    @Test
    void staysSafeAndLiveWithCommitWitnesses() {
        int witnessedRunCount = 0;
        for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
            RandomFaultRun run = createRun(seed);
            run.hasRestartFaults = seed % 2 == 1;
            run.cluster.witnessCandidates = List.of(1, 2, 3, 4, 5, 6);
            List<RaftMessage> readRequests = run.cluster.recordMessages(
                    (sender, receiver, message) -> message.getWitnessRequest().getReadSequence() > 0);
            assertThatCode(run::run).as("seed %d", seed).doesNotThrowAnyException();
            witnessedRunCount += readRequests.isEmpty() ? 0 : 1;
        }

        assertThat(witnessedRunCount).isGreaterThan((int) SEED_COUNT / 2);
    }

    /** Each of these once failed: see journal/decisions/raft-test-strength.md. */
    @ParameterizedTest
    @ValueSource(longs = {6189, 9467, 10195, 12682, 16257, 19428, 22423, 31646})
    void passesFormerlyFailingSeed(long seed) {
        assertThat(runSeed(seed).getElectionCount()).isPositive();
    }

    /** A replica took a snapshot of another history below its commit index: see journal/bugs/volumes-3.md. */
    @ParameterizedTest
    @ValueSource(longs = {900625, 901405})
    void passesFormerlyFailingRestoreSeed(long seed) {
        assertThat(new RandomRestoreRun(seed, true).run().getElectionCount()).isPositive();
    }

    @Test
    void findsLostEntryWithoutRecoveryRule() {
        RaftOptions options = TestCluster.TINY_OPTIONS.withRecoveryRules(RecoveryTest.TRUSTING_RULES);

        // The missing rule can also stall a run, which shows no lost entry.
        assertThat(LongStream.range(0, 500)
                        .mapToObj(seed -> String.valueOf(catchThrowable(() -> new RandomFaultRun(seed, options).run())))
                        .filter(Pattern.compile("applied command|first applied|disagree|both|contradicts|stale read")
                                .asPredicate())
                        .findFirst())
                .isPresent();
    }

    @Test
    void seedDeterminesRun() {
        assertThat(runSeed(1).scheduler.getTraceHash())
                .isEqualTo(runSeed(1).scheduler.getTraceHash())
                .isNotEqualTo(runSeed(2).scheduler.getTraceHash());
    }

    static RandomFaultRun createRun(long seed) {
        return new RandomFaultRun(seed, seed % 4 == 0 ? RaftOptions.DEFAULT : TestCluster.TINY_OPTIONS);
    }

    private static TestCluster runSeed(long seed) {
        return runSeed(seed, 0, false);
    }

    private static TestCluster runSeed(long seed, long storeWriteCostUs, boolean hasRestartFaults) {
        RandomFaultRun run = createRun(seed);
        run.hasRestartFaults = hasRestartFaults;
        run.cluster.setStoreWriteCostUs(storeWriteCostUs);
        try {
            run.run();
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                    "seed " + seed + " with storeWriteCostUs " + storeWriteCostUs + " and hasRestartFaults "
                            + hasRestartFaults + " failed at " + run.cluster.scheduler.getNowMs() + " ms",
                    e);
        }
        return run.cluster;
    }
}
