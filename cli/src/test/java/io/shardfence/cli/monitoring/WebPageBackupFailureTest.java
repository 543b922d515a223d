package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.Browser;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.JobsReply;
import io.shardfence.protocol.wire.ScrubStatus;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.ShardsReply;
import io.shardfence.protocol.wire.StatusReply;
import java.nio.file.Path;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebPageBackupFailureTest {
    @Test
    void listsAFailedManualBackupAsAProblem(@TempDir Path profileDirectory) throws Exception {
        ShardsReply.Builder shards = ShardsReply.newBuilder();
        shards.addShardsBuilder().setStatus(ShardStatus.SHARD_STATUS_ACTIVE).setAvailable(true);
        StatusReply status = StatusReply.newBuilder()
                .setScrub(ScrubStatus.getDefaultInstance())
                .setTimeUs(3_000_000)
                .build();
        JobsReply.Builder jobs = JobsReply.newBuilder();
        jobs.addJobsBuilder()
                .setId("nightly")
                .setKind("backup")
                .setState(JobState.JOB_STATE_FAILED)
                .setBeginTimeUs(1_000_000)
                .setEndTimeUs(2_000_000)
                .setFailure(Outcomes.createRetryable("AccessDenied"));

        try (FakePageServer server = new FakePageServer();
                Browser browser = new Browser(profileDirectory)) {
            String url = server.serveReplies(status, shards.build());
            server.replaceReply("jobs", query -> jobs.build());
            browser.openPage(url);
            Document page = browser.waitForElement("#data:not(.stale) #backups:contains(AccessDenied)");

            assertThat(page.select("#problems")).hasSize(1);
            KnownBugs.expectFailure(
                    "page-5", () -> assertThat(page.select("#problems").text()).contains("AccessDenied"));
        }
    }
}
