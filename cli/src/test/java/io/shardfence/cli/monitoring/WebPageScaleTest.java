package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.Browser;
import io.shardfence.protocol.wire.Forecast;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.JobsReply;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ScrubStatus;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.ShardsReply;
import io.shardfence.protocol.wire.StatusReply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The page for the replies of a cluster with 400 servers and 400 shards. */
class WebPageScaleTest {
    private static final int SERVER_COUNT = 400;
    private static final long NOW_US = TimeUnit.DAYS.toMicros(1);

    private final ShardsReply.Builder shards = ShardsReply.newBuilder();
    private final StatusReply.Builder status = StatusReply.newBuilder()
            .setTimeUs(NOW_US)
            .setShardCount(SERVER_COUNT)
            .setServingShardCount(SERVER_COUNT)
            .setScrub(ScrubStatus.getDefaultInstance());

    @AutoClose
    private final FakePageServer server = new FakePageServer();

    @AutoClose
    private final Browser browser;

    WebPageScaleTest(@TempDir Path profileDirectory) throws IOException {
        browser = new Browser(profileDirectory);
        for (int index = 0; index < SERVER_COUNT; index++) {
            shards.addNodesBuilder()
                    .setName("server-" + index)
                    .setRole(NodeRole.NODE_ROLE_SERVER)
                    .setAlive(true)
                    .setReplicaCount(3)
                    .setDiskCapacityBytes(1L << 40)
                    .setDiskFreeBytes(300L << 30)
                    .setDiskUsedPercent(70);
            shards.addShardsBuilder()
                    .setShard(index)
                    .setStatus(ShardStatus.SHARD_STATUS_ACTIVE)
                    .setChunkCount(4_500)
                    .setByteCount(280L << 30)
                    .setAvailable(true)
                    .setSpareReplicaCount(1);
        }
    }

    @Test
    void keepsCausesAndRemediesVisibleAndListsEveryShardAndServerOnRequest() throws Exception {
        for (int index = 200; index < SERVER_COUNT; index++) {
            shards.getNodesBuilder(index / 3).setAlive(false);
            shards.getShardsBuilder(index)
                    .setSpareReplicaCount(0)
                    .setProblem("server-" + index / 3 + " is unreachable");
            status.addWaitingGroupsBuilder()
                    .setGroup("shard " + index)
                    .setNode("server-0")
                    .setRemedy("start the missing nodes");
        }
        shards.getNodesBuilder(398).setDiskUsedPercent(93);
        shards.getNodesBuilder(399).setDiskUsedPercent(100);
        status.setProblemCount(200).getScrubBuilder().addProblems("shard 5 is damaged");
        status.addHoldsBuilder().setName("nightly").setStopId("backup");

        Document page = openPage();

        assertThat(page.select("#problems strong").eachText())
                .containsExactly(
                        "Down",
                        "Disk full",
                        "Disk filling",
                        "No spare replica",
                        "Waits for recovery",
                        "Scrub finding",
                        "Old hold");
        assertThat(page.select("#problems").text())
                .contains(
                        "Down server-66,",
                        "and 58 more",
                        "Disk full server-399",
                        "200 shards",
                        "start the missing nodes",
                        "shard 5 is damaged");
        assertThat(page.select("#verdicts strong").eachText())
                .containsExactly("Available, degraded", "Not yet safe", "No work in progress", "7 problems");

        browser.clickElement("#shards button");
        browser.clickElement("#nodes button");
        Document expanded = browser.waitForElement("#nodes tr:nth-child(400)");
        assertThat(expanded.select("#shards tr:lt(200) strong.warning")).hasSize(200);
        assertThat(expanded.select("#nodes strong:matchesOwn(^Down$)")).hasSize(68);
    }

    @Test
    void showsEachForecastAndSummarizesTheLastToFinish() throws Exception {
        status.setMovesInFlight(250)
                .setBalancerForecast(createForecast(3_600L << 30, 60))
                .setBalancerWaitingFor("the link of server-7");
        status.addActiveJobsBuilder()
                .setId("split")
                .setKind("future_kind")
                .setState(JobState.JOB_STATE_RUNNING)
                .setForecast(createForecast(600L << 30, 10))
                .setWaitingFor("a future reason");

        Document page = openPage();

        assertThat(page.select("#completion").text())
                .isEqualTo(
                        "In about 60 min Rebalance: 3.5 TiB left at 1.0 GiB/s, waiting for the link of server-7. 1 other item below.");
        assertThat(page.select("#jobs tbody tr").eachText())
                .containsExactly(
                        "split future kind running 600.0 GiB left at 1.0 GiB/s in 10 min 1970-01-02 00:10:00 UTC a future reason",
                        "rebalance running 3.5 TiB left at 1.0 GiB/s in 60 min 1970-01-02 01:00:00 UTC the link of server-7");
    }

    @Test
    void distinguishesReplicaMovesFromChunkMoves() throws Exception {
        status.addPendingReplicaWork("3 shards are moving a replica or a leader");

        Document page = openPage();

        assertThat(page.select("#state").text()).isEqualTo("Available. Replica moves are pending.");
        assertThat(page.select("#completion").text())
                .isEqualTo("No estimate 3 shards are moving a replica or a leader");
    }

    @Test
    void showsChartDetailsOnAClickAndOnArrowKeys() throws Exception {
        openPage();
        // A click has integer coordinates, so the bars must be several pixels wide.
        browser.setViewportWidth(1_400);
        browser.waitForElement("#load rect[width=3.1]");

        browser.clickElement("#load rect.bytes:nth-child(202)");
        assertThat(getLoadDetail()).isEqualTo("shard 100 (active): 4500 chunks, 280.0 GiB. Available");
        browser.pressKey("ArrowRight");
        assertThat(getLoadDetail()).startsWith("shard 101 ");
    }

    private String getLoadDetail() throws InterruptedException {
        return browser.evaluateScript("document.getElementById('load-detail').innerText");
    }

    private static Forecast createForecast(long remainingByteCount, int remainingMinutes) {
        return Forecast.newBuilder()
                .setBytesRemaining(remainingByteCount)
                .setBytesPerSecond(1 << 30)
                .setFinishTimeUs(NOW_US + TimeUnit.MINUTES.toMicros(remainingMinutes))
                .build();
    }

    @Test
    void listsTheJobsOfANewHistoryFromTheirBeginning() throws Exception {
        String url = server.serveReplies(status.build(), shards.build());
        AtomicReference<String> historyId = new AtomicReference<>("first");
        server.replaceReply(
                "status",
                query ->
                        status.build().toBuilder().setHistoryId(historyId.get()).build());
        server.replaceReply("jobs", query -> listJobs(historyId.get(), query));
        browser.openPage(url);
        browser.waitForElement("td:contains(first-job)");

        historyId.set("second");

        assertThat(browser.waitForElement("td:contains(second-job)").text()).doesNotContain("first-job");
    }

    /** The first history has three pages, with its job on the last. The second has one page. */
    private static JobsReply listJobs(String historyId, String query) {
        int page = query.contains("cursor=2") ? 2 : query.contains("cursor=1") ? 1 : 0;
        int lastPage = historyId.equals("first") ? 2 : 0;
        JobsReply.Builder reply = JobsReply.newBuilder();
        if (page < lastPage) {
            reply.setNext(Integer.toString(page + 1));
        } else if (page == lastPage) {
            reply.addJobsBuilder()
                    .setId(historyId + "-job")
                    .setKind("reshard")
                    .setState(JobState.JOB_STATE_ABORTED)
                    .setEndTimeUs(NOW_US);
        }
        return reply.build();
    }

    private Document openPage() throws Exception {
        browser.openPage(server.serveReplies(status.build(), shards.build()));
        return browser.waitForElement("#data:not(.stale) #load rect");
    }
}
