package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.Browser;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.Job;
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
    void listsAFailedBackupOrVerificationUntilALaterOneSucceeds(@TempDir Path profileDirectory) throws Exception {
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
        addJob(jobs, "backup", JobState.JOB_STATE_ABORTED);
        addJob(jobs, "backup", JobState.JOB_STATE_FAILED)
                .setRepository("/other")
                .setFailure(Outcomes.createRetryable("repaired since"));
        addJob(jobs, "backup", JobState.JOB_STATE_COMMITTED).setRepository("/other");
        addJob(jobs, "verify", JobState.JOB_STATE_FAILED).setFailure(Outcomes.createRejected("a file is missing"));

        try (FakePageServer server = new FakePageServer();
                Browser browser = new Browser(profileDirectory)) {
            String url = server.serveReplies(status, shards.build());
            server.replaceReply("jobs", query -> jobs.build());
            browser.openPage(url);
            Document page = browser.waitForElement("#data:not(.stale) #backups:contains(AccessDenied)");

            assertThat(page.select("#problems")).hasSize(1);
            assertThat(page.select("#problems").text())
                    .contains("AccessDenied", "a file is missing")
                    .doesNotContain("repaired since");
        }
    }

    private static Job.Builder addJob(JobsReply.Builder jobs, String kind, JobState state) {
        return jobs.addJobsBuilder()
                .setId("job-" + jobs.getJobsCount())
                .setKind(kind)
                .setState(state)
                .setBeginTimeUs(2_000_000)
                .setEndTimeUs(2_500_000);
    }
}
