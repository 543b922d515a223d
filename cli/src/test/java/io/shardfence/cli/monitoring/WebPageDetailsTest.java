package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.Browser;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.ErrorReply;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.LatencySource;
import io.shardfence.protocol.wire.LatencySummary;
import io.shardfence.protocol.wire.ScrubStatus;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.ShardsReply;
import io.shardfence.protocol.wire.StatusReply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The parts of the page that need exact replies. */
class WebPageDetailsTest {
    private static final long NOW_US = TimeUnit.DAYS.toMicros(1);

    private final ShardsReply.Builder shards = ShardsReply.newBuilder();
    private final StatusReply.Builder status =
            StatusReply.newBuilder().setTimeUs(NOW_US).setScrub(ScrubStatus.getDefaultInstance());

    @AutoClose
    private final FakePageServer server = new FakePageServer();

    @AutoClose
    private final Browser browser;

    WebPageDetailsTest(@TempDir Path profileDirectory) throws IOException {
        browser = new Browser(profileDirectory);
        for (long byteCount : List.of(2L << 30, 900L << 20, 10L << 30)) {
            shards.addShardsBuilder()
                    .setShard(shards.getShardsCount() - 1)
                    .setStatus(ShardStatus.SHARD_STATUS_ACTIVE)
                    .setByteCount(byteCount)
                    .setAvailable(true)
                    .setSpareReplicaCount(1);
        }
    }

    @Test
    void sortsByQuantityAndKeepsTheOrderAcrossRefreshes() throws Exception {
        openPage();
        browser.setViewportWidth(1_400);

        browser.clickElement("#shards th:nth-child(4)");
        assertThat(listShardSizes("th[aria-sort=ascending]")).containsExactly("900.0 MiB", "2.0 GiB", "10.0 GiB");
        browser.pressKey("Enter");
        assertThat(listShardSizes("th[aria-sort=descending]")).containsExactly("10.0 GiB", "2.0 GiB", "900.0 MiB");
        replaceShardSize(1, 1L << 40);
        assertThat(listShardSizes("td:contains(TiB)")).containsExactly("1.0 TiB", "10.0 GiB", "2.0 GiB");
    }

    @Test
    void labelsAShardThatRefusesRows() throws Exception {
        shards.getShardsBuilder(1).setProblem("a range has lost rows").setRefusesRows(true);

        Document page = openPage();

        assertThat(page.select("#problems").text()).contains("Partly unavailable", "shard 1", "a range has lost rows");
        assertThat(page.select("#shards").text()).contains("Partly unavailable").doesNotContain("Degraded");
    }

    @Test
    void refreshesTheDetailOfTheSelectedBar() throws Exception {
        openPage();
        browser.clickElement("#load rect.bytes[data-key='2']");
        browser.waitForElement("#load-detail:contains(shard 2):contains(10.0 GiB)");

        replaceShardSize(2, 11L << 30);

        Document page = browser.waitForElement("#load-verdict:contains(11.0 GiB)");
        assertThat(page.select("#load-detail").text()).startsWith("shard 2 (active): 0 chunks, 11.0 GiB");
    }

    @Test
    void comparesLatencyWithThatBeforeTheWork() throws Exception {
        LatencySummary baseline = LatencySummary.newBuilder()
                .setOperationCount(5_000)
                .setOperationsPerSecond(500)
                .setMedianUs(1_000)
                .setP99Us(4_000)
                .build();
        status.addUserLatenciesBuilder()
                .setSource(LatencySource.LATENCY_SOURCE_ROUTER)
                .setWrite(true)
                .setBaseline(baseline)
                .setCurrent(baseline.toBuilder().setMedianUs(2_000).setP99Us(30_000));

        Document page = openPage();

        assertThat(page.select("#latency-verdict").text())
                .isEqualTo("Slower than before the work. Writes of Redis clients: p99 is 30.0 ms, and was 4.0 ms.");
        assertThat(page.select("#latency td").eachText())
                .containsExactly("Writes of Redis clients", "500", "2.0 ms", "1.0 ms", "30.0 ms", "4.0 ms", "0.00%");
    }

    @Test
    void showsARunningBackupBesideTheLastOne() throws Exception {
        status.getLastBackupBuilder().setBackup("monday").setTimeUs(NOW_US - TimeUnit.HOURS.toMicros(3));
        status.addActiveJobsBuilder()
                .setId("tuesday")
                .setKind("backup")
                .setStage("upload")
                .setState(JobState.JOB_STATE_RUNNING)
                .setBeginTimeUs(NOW_US - TimeUnit.MINUTES.toMicros(5));

        assertThat(openPage().select("#backups tbody tr").eachText())
                .containsExactly(
                        "Running (upload) tuesday 5 min ago 1970-01-01 23:55:00 UTC",
                        "Last finished monday 3.0 h ago 1970-01-01 21:00:00 UTC This is the time of its cut, as of which it holds the rows.");
    }

    @Test
    void showsAPausedBackupWithoutATotalThatIsUnknown() throws Exception {
        status.addActiveJobsBuilder()
                .setId("tuesday")
                .setKind("backup")
                .setStage("upload")
                .setState(JobState.JOB_STATE_PAUSED)
                .setBeginTimeUs(NOW_US)
                .getProgressBuilder()
                .setItemsDone(1)
                .setItemsTotal(9)
                .setBytesDone(1 << 20);

        Document page = openPage();

        assertThat(page.select("#backups tbody tr").eachText().get(0))
                .startsWith("Paused (upload)")
                .endsWith("1 of 9 items 1.0 MiB");
        assertThat(page.select("#completion").text()).contains("Job tuesday: upload.");
    }

    @Test
    void offersTheLoginToAUserWhoseRoleMayNotSeeThePage() throws Exception {
        String url = server.serveReplies(status.build(), shards.build());
        server.refuseRequests(
                "status",
                ErrorReply.newBuilder()
                        .setOutcome(Outcomes.createRejected("the role may not read"))
                        .build());
        browser.openPage(url);

        browser.waitForElement("#error:contains(the role may not read)");

        browser.evaluateScript(
                "document.getElementById('token').value = 'password'; document.getElementById('login').dispatchEvent(new Event('submit')); ''");

        assertThat(browser.waitForElement("#login:not([hidden])")
                        .select("#error")
                        .text())
                .contains("the role may not read");
    }

    @Test
    void listsWhatOnlyTheHealthCheckReports() throws Exception {
        shards.getHealthBuilder()
                .setSummary("1 have no spare replica")
                .addWarnings("no commit witnesses in shard 2")
                .addProblemsBuilder()
                .setGroup("shard 0")
                .setReason("it has only 1 replica");

        Document page = openPage();

        assertThat(page.select("#attention").text()).isEqualTo("2 problems Not healthy. Warning.");
        assertThat(page.select("#problems").text())
                .contains("shard 0: it has only 1 replica", "no commit witnesses in shard 2");
    }

    private void replaceShardSize(int shard, long byteCount) {
        shards.getShardsBuilder(shard).setByteCount(byteCount);
        ShardsReply reply = shards.build();
        server.replaceReply("shards", query -> reply);
    }

    private List<String> listShardSizes(String awaitedSelector) {
        return browser.waitForElement("#shards " + awaitedSelector)
                .select("#shards td[data-label=Rows]")
                .eachText();
    }

    private Document openPage() throws Exception {
        browser.openPage(server.serveReplies(status.build(), shards.build()));
        return browser.waitForElement("#data:not(.stale) #load rect");
    }
}
