package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.Browser;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.protocol.wire.ShardSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;

/** The page of a replicated cluster, during jobs, holds and failures. */
class WebPageOperationsTest {
    private static final int PHONE_WIDTH = 360;

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(layout -> layout.setShardCount(3).setChunkCount(48));

    @AutoClose
    private final Browser browser;

    WebPageOperationsTest(@TempDir Path profileDirectory) throws IOException {
        browser = new Browser(profileDirectory);
    }

    @Test
    void listsTheLatestOfSeveralPagesOfEndedJobsWithTheirResults() throws Exception {
        cluster.getAdmin().stop("hold");
        for (int index = 0; index < 210; index++) {
            cluster.getAdmin().reshard("attempt-" + index, "0%..25%", List.of(2));
            cluster.getAdmin().abort("abort-" + index, "attempt-" + index);
        }
        openPage();
        browser.waitForElement("#ended-jobs td:matchesOwn(^attempt-209$)");
        cluster.getAdmin().releaseStop("release", "hold");
        cluster.getAdmin().drain("retire", 1);

        Document page = browser.waitForElement("#ended-jobs td:matchesOwn(^retire$)");

        List<String> rows = page.select("#ended-jobs tbody tr").eachText();
        assertThat(rows.get(0)).startsWith("retire drain shard 1 committed");
        assertThat(rows.get(1)).startsWith("attempt-209 reshard 0%..25% to shard 2 aborted");
    }

    @Test
    void showsADeadServerAndThenALostCoordinatorQuorum() throws Exception {
        openPage();
        Document healthy = browser.waitForElement("#state.ok:contains(balanced)");
        assertThat(healthy.select("#snapshots strong").text()).isEqualTo("Not safe");

        cluster.killNode("server-3");
        Document degraded = browser.waitForElement(
                "body:has(#state.warning):has(#attention p:matchesOwn(^Down. No spare replica))");
        assertThat(degraded.select("#state").text())
                .startsWith("Available, degraded")
                .doesNotContain("balanced");
        assertThat(degraded.select("#nodes td").eachText()).startsWith("server-3", "Down");

        cluster.killNode("coordinator-2");
        cluster.killNode("coordinator-3");
        Document noQuorum = browser.waitForElement("#error:not([hidden]):contains(majority of the coordinators)");
        assertThat(noQuorum.select("#error").text()).contains("This node answers");

        cluster.killNode("coordinator-1");
        browser.waitForElement("#error:not([hidden]):contains(This node does not answer)");
    }

    @Test
    void showsLatencyBeforeAndDuringASlowJobThenTheBackupAndAHoldsExpiry() throws Exception {
        openPage();
        assertThat(browser.waitForElement("#backups td")
                        .select("#backups strong")
                        .text())
                .isEqualTo("None has finished");
        TestCluster.waitUntil("the page shows the writes", () -> {
            writeRows();
            return browser.evaluateScript("document.getElementById('latency').innerText")
                    .contains("Writes of Redis clients");
        });
        cluster.runCli("balancer", "set", "--server-rate", "16KiB/s").expectExitCode(0);
        cluster.getAdmin().drain("slow", 1);

        browser.waitForElement("#latency td[data-label=p99 before]:matches(\\d ms)");
        browser.waitForElement("#moves td:contains(the --server-rate of server)");

        cluster.getAdmin().abort("abort", "slow");
        cluster.runCli("balancer", "set", "--server-rate", "unlimited").expectExitCode(0);
        cluster.runCli(
                        "backup",
                        "--repository",
                        cluster.getDirectory().resolve("repository").toString())
                .expectExitCode(0);
        browser.waitForElement("#backups tr:contains(Last finished):contains("
                + cluster.getAdmin().getStatus().getLastBackup().getBackup() + ")");

        cluster.sendPost("coordinator-1", "/v1/stop", "{\"id\":\"expiring\",\"release_after_ms\":36000000}");
        cluster.getAdmin().stop("lasting");
        Document page = browser.waitForElement("#holds code:contains(lasting)");
        assertThat(page.select("#holds td[data-label=Expires]").eachText())
                .satisfiesExactlyInAnyOrder(
                        text -> assertThat(text).startsWith("in 10.0 h"),
                        text -> assertThat(text).isEqualTo("never"));
    }

    @Test
    void forecastUnderAHoldCountsOnlyTheRepair() throws Exception {
        writeRows();
        cluster.getAdmin().stop("hold");
        cluster.runCli("balancer", "set", "--server-rate", "16KiB/s", "--repair-timeout", "5s")
                .expectExitCode(0);
        for (String name : List.of("server-4", "server-5", "server-6")) {
            cluster.runCli("node", "add", name).expectExitCode(0);
            cluster.getLocalCluster().startNode(name);
        }
        openPage();
        Document page = browser.waitForElement("#pending-work td:contains(the release of every hold)");
        assertThat(page.select("#jobs").text()).doesNotContain("replica moves");

        cluster.killNode("server-3");

        String remaining = browser.waitForElement("#jobs tr:contains(replica moves)")
                .select("#jobs tr:contains(replica moves) td[data-label=Remaining]")
                .text();
        long replicaBytes = cluster.getAdmin().getShards().getShardsList().stream()
                .mapToLong(ShardSummary::getByteCount)
                .sum();
        assertThat(remaining).matches("[0-9.]+ MiB left.*");
        assertThat(Double.parseDouble(remaining.split(" ", -1)[0])).isLessThan((double) replicaBytes / (1 << 20) + 0.1);
    }

    /** The values do not compress. */
    private void writeRows() {
        try (Jedis jedis = new Jedis("127.0.0.1", cluster.getFirstServer().respPort(), 60_000)) {
            byte[] value = new byte[32 << 10];
            for (int index = 0; index < 200; index++) {
                new Random(index).nextBytes(value);
                jedis.set(new byte[] {(byte) index}, value);
            }
        }
    }

    @Test
    void fitsAPhoneAndCopiesTheReleaseCommandExactly() throws Exception {
        cluster.runCli("stop", "--id", "two  spaces", "--reason", "x".repeat(200))
                .expectExitCode(0);
        openPage();
        browser.setViewportWidth(PHONE_WIDTH);
        browser.waitForElement("#holds code");

        String maxRightEdge = browser.evaluateScript(
                "Math.max(...[...document.querySelectorAll('td, dd, code')].map(element => element.getBoundingClientRect().right))");
        browser.clickElement("#holds code");

        assertThat(Double.parseDouble(maxRightEdge)).isBetween(1.0, (double) PHONE_WIDTH);
        assertThat(browser.evaluateScript("getSelection().toString()"))
                .isEqualTo("shardfence start --stop-id 'two  spaces'");
    }

    @Test
    void releaseCommandEscapesANoBreakSpace() throws Exception {
        String id = "a\u00a0b";
        cluster.runCli("stop", "--id", id).expectExitCode(0);
        openPage();

        assertThat(browser.waitForElement("#holds code").select("#holds code").text())
                .isEqualTo("shardfence start --stop-id $'\\x61\\xc2\\xa0\\x62'");
    }

    private void openPage() throws Exception {
        browser.openPage(
                "http://" + cluster.getLocalCluster().getNode("coordinator-1").getHttpAddress() + "/");
    }
}
