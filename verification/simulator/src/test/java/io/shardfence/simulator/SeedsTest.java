package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.simulator.campaign.Campaign;
import io.shardfence.simulator.campaign.CampaignReport;
import io.shardfence.simulator.cluster.RuleSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SeedsTest {
    private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

    @Test
    void fixedSeedsPassAndDoWork() {
        CampaignReport report = Campaign.runSeeds(1, 60, null, THREAD_COUNT, 1);

        assertThat(report.failures()).isEmpty();
        assertThat(report.committedMoveCount()).isGreaterThan(report.seedCount());
        assertThat(report.missedProbes())
                .hasSizeLessThan(report.probeSeedCounts().size() / 5);
    }

    @Test
    void seedsThatReplaceStoresPass() {
        CampaignReport report = Campaign.runSeeds(501, 24, null, THREAD_COUNT, 1);
        assertThat(report.failures()).isEmpty();
        assertThat(report.missedProbes()).noneMatch(probe -> probe.matches(".*(CORRUPT_STORES|SHARED_FILE_DAMAGE)"));
    }

    /** A lagging coordinator once asked a source that receives nothing for so long that the other's verification expired. */
    @Test
    void formerlyFailingSeedPasses() {
        assertThat(new SeededRun(1_014_472, RuleSet.PRODUCTION).run().describeFailure())
                .isEmpty();
    }

    /** See journal/bugs/paused-forming-shard.md. */
    @Test
    void holdDoesNotKeepAShardForming() {
        assertThat(new SeededRun(9_300_045, RuleSet.PRODUCTION).run().describeFailure())
                .isEmpty();
    }

    /** See journal/bugs/seed-117002696.md. */
    @Test
    void oldDiskKeepsItsVersionMarks() {
        assertThat(new SeededRun(117_002_696, RuleSet.PRODUCTION).run().describeFailure())
                .isEmpty();
    }

    /** The seeds are fixed, so that a commit's result repeats. New seeds run in campaigns. */
    @Test
    void seedsAbove32BitsPass() {
        CampaignReport report = Campaign.runSeeds(1L << 47, 40, null, THREAD_COUNT, 1);

        assertThat(report.failures()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(Race.class)
    void raceIsCaughtWithin500Seeds(Race race) {
        CampaignReport report = Campaign.runSeeds(1, 500, race, THREAD_COUNT, 1);

        assertThat(report.failures()).hasSize(1);
        long seed = report.failures().get(0).seed();
        assertThat(new SeededRun(seed, RuleSet.PRODUCTION).run().describeFailure())
                .isEmpty();
    }
}
