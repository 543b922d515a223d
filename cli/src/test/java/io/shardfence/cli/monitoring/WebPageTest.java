package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.Browser;
import io.shardfence.cli.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class WebPageTest {
    private static final String MARKUP = "<img src=x><script>document.title='hacked'</script>";

    @RegisterExtension
    final TestCluster cluster = new TestCluster(layout ->
            layout.setShardCount(1_000).setReplicaCount(1).setChunkCount(4_000).setInitialShardCount(900));

    @AutoClose
    private final Browser browser;

    WebPageTest(@TempDir Path profileDirectory) throws IOException {
        browser = new Browser(profileDirectory);
    }

    @Test
    void showsAThousandShardsAndUsersTextAsText() throws Exception {
        TestCluster.waitUntil("a commit", () -> cluster.getAdmin().getStatus().getMovesCommitted() > 0);
        cluster.runCli("stop", "--hold", "nightly", "--reason", MARKUP).expectExitCode(0);
        cluster.getAdmin().reshard("spread", "0%..25%", List.of(1, 2));
        long commitCount = cluster.getAdmin().getStatus().getMovesCommitted();

        browser.openPage(getPageUrl(
                cluster.getLocalCluster().getClusterFile().nodes().get(0).name()));
        Document page = browser.waitForElement("#data:not(.stale) #holds td:matchesOwn(^safe$)");

        assertThat(page.select("#error[hidden]")).hasSize(1);
        assertThat(page.select("#load rect.bytes")).hasSize(1_000);
        assertThat(page.select("#holds td").eachText()).contains("nightly", MARKUP, "safe");
        assertThat(page.select("img")).isEmpty();
        assertThat(page.select("#jobs").text())
                .contains("spread", "reshard 0%..25% to shards 1-2", "paused", "the release of every hold");
        assertThat(page.select("#verdicts strong").eachText()).containsSequence("Safe", "Paused");
        assertThat(page.select("#timeline rect").eachAttr("class")).contains("leader", "commits", "stop");
        assertThat(page.select("#timeline-verdict").text().replace(",", ""))
                .isEqualTo("Commits shown: " + commitCount + ". Stops shown: 1. Commits during a stop: 0.");
    }

    @Test
    void neverShowsOldDataAsCurrentAndPutsUnavailabilityFirst() throws Exception {
        cluster.runCli("stop", "--id", "it's").expectExitCode(0);
        String leader = cluster.getAdmin().getStatus().getLeader();
        browser.openPage(getPageUrl(leader));
        Document held = browser.waitForElement("#holds td:matchesOwn(^safe$)");
        assertThat(held.select("#holds code").text()).isEqualTo("shardfence start --stop-id 'it'\\''s'");

        cluster.signalNode(leader, "STOP");
        cluster.runCli("start", "--stop-id", "it's").expectExitCode(0);
        Document stale = browser.waitForElement("#error:not([hidden]):contains(out of date)");
        assertThat(stale.select("#holds td").eachText()).contains("unknown").doesNotContain("safe");
        assertThat(stale.select("#state").text()).isEqualTo("State unknown");
        assertThat(stale.select("#verdicts strong").eachText()).hasSize(4).containsOnly("Unknown");

        cluster.signalNode(leader, "CONT");
        cluster.killNode(cluster.getFirstServer().name());
        Document outage = browser.waitForElement("#state:matches(^Unavailable: 33[34] of 1000 shards)");
        assertThat(outage.select("#holds td")).isEmpty();
        assertThat(outage.select("#problems td").eachText())
                .startsWith("Unavailable")
                .contains("no leader reports; " + cluster.getFirstServer().name() + " is unreachable");

        browser.evaluateScript("sessionStorage.setItem('shardfence-token', '\\u201cpasted\\u201d')");
        assertThat(browser.waitForElement("#login:not([hidden])").select("#data[hidden]"))
                .hasSize(1);
    }

    private String getPageUrl(String node) {
        return "http://" + cluster.getLocalCluster().getNode(node).getHttpAddress() + "/";
    }
}
