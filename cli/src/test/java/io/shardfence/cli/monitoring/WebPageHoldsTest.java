package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.Browser;
import io.shardfence.protocol.wire.ScrubStatus;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.ShardsReply;
import io.shardfence.protocol.wire.StatusReply;
import java.nio.file.Path;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebPageHoldsTest {
    @Test
    void callsOnlyTheHoldOfAFinishedStopSafe(@TempDir Path profileDirectory) throws Exception {
        ShardsReply.Builder shards = ShardsReply.newBuilder();
        shards.addShardsBuilder().setStatus(ShardStatus.SHARD_STATUS_ACTIVE).setAvailable(true);
        StatusReply.Builder status = StatusReply.newBuilder().setScrub(ScrubStatus.getDefaultInstance());
        status.addHoldsBuilder().setName("finished").setAcknowledged(true);
        status.addHoldsBuilder().setName("backup").setAcknowledged(true).setJob("job");
        status.addHoldsBuilder().setName("cleaning").setAcknowledged(true).setUnsafeReason("the stop is waiting");
        status.addHoldsBuilder()
                .setName("volumes")
                .setAcknowledged(true)
                .getVolumeSnapshotsBuilder()
                .setProblem("replicas were rebuilt");

        try (FakePageServer server = new FakePageServer();
                Browser browser = new Browser(profileDirectory)) {
            browser.openPage(server.serveReplies(status.build(), shards.build()));
            Document page = browser.waitForElement("#data:not(.stale) #holds code");

            assertThat(page.select("#holds td[data-label=Snapshots]").eachText())
                    .containsExactly("safe", "not safe", "not yet safe", "not safe for volumes");
            assertThat(page.select("#snapshots").text()).contains("Not yet safe", "cleaning: the stop is waiting");
        }
    }
}
