package io.shardfence.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.protocol.Limits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The operator's commands against real processes. */
class OperatorCommandsTest {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(layout -> layout.setShardCount(4).setChunkCount(32));

    @AfterEach
    void expectNoHold() {
        assertThat(CLUSTER.getAdmin().getStatus().getHoldsList()).isEmpty();
    }

    @Test
    void stopAndStartHaveTheDocumentedExitCodes() {
        JsonNode stop = CLUSTER.runJson(0, "stop", "--id", "s1", "--wait-cleanup");
        CLUSTER.runJson(0, "stop", "--id", "s2", "--hold", "other");
        CLUSTER.runJson(3, "stop", "--id", "s1", "--hold", "changed");

        JsonNode start = CLUSTER.runJson(0, "start");
        JsonNode replay = CLUSTER.runJson(4, "stop", "--id", "s1", "--wait-cleanup");
        CLUSTER.runJson(3, "start", "--stop-id", "s1");
        CLUSTER.runJson(2, "start", "--stop-id", "");
        CLUSTER.runJson(0, "start", "--stop-id", "s2");

        assertThat(start.at("/outcome/released").toString()).isEqualTo("[\"s1\"]");
        assertThat(start.at("/outcome/remaining_holds/0/name").asText()).isEqualTo("other");
        assertThat(replay.get("outcome")).isEqualTo(stop.get("outcome"));
        assertThat(CLUSTER.runJson(0, "outcome", "s1").get("outcome")).isEqualTo(stop.get("outcome"));
        assertThat(CLUSTER.runCli("audit").out())
                .containsPattern("s2 .* ok +stop \\{\"hold\":\"other\"")
                .doesNotContain("null", "\"\"");
    }

    @Test
    void plainStartReleasesOnlyTheOnlyStopOfItsCaller() {
        CLUSTER.sendPost("coordinator-1", "/v1/stop", "{\"id\":\"theirs\",\"caller\":\"nightly\"}")
                .expectJson(200);
        assertThat(CLUSTER.runCli("start").expectExitCode(3).err()).contains("start --stop-id theirs");
        CLUSTER.runJson(0, "stop", "--id", "one");
        CLUSTER.runJson(0, "stop", "--id", "two");
        CLUSTER.runJson(0, "stop", "--id", "named", "--hold", "upgrade");
        assertThat(CLUSTER.runCli("start").expectExitCode(3).err()).contains("--stop-id one", "--stop-id two");

        assertThat(CLUSTER.runJson(0, "start", "--stop-id", "two")
                        .at("/outcome/members_unchanged")
                        .isBoolean())
                .isTrue();
        JsonNode start = CLUSTER.runJson(0, "start", "--id", "retried");
        CLUSTER.runJson(0, "stop", "--id", "three");
        assertThat(CLUSTER.runJson(0, "start", "--id", "retried").get("outcome"))
                .isEqualTo(start.get("outcome"));
        assertThat(start.at("/outcome/released").toString()).isEqualTo("[\"one\"]");
        assertThat(CLUSTER.runJson(0, "start", "--all").at("/outcome/released").toString())
                .isEqualTo("[\"theirs\",\"three\"]");
        assertThat(CLUSTER.runCli("start").expectExitCode(3).err()).contains("start --stop-id named");
        CLUSTER.runJson(2, "start", "--all", "--stop-id", "named");
        CLUSTER.runJson(0, "start", "--hold", "upgrade");
    }

    @Test
    void settingThatIsNotGivenDoesNotChange() {
        String node = CLUSTER.getFirstServer().name();
        CLUSTER.runJson(0, "balancer", "set", "--windows", "01:00-02:00", "--time-zone", "Asia/Tokyo");

        CLUSTER.runJson(0, "balancer", "set", "--windows", "03:00-04:00");
        assertThat(CLUSTER.runCli("balancer", "show").out()).contains("03:00-04:00 Asia/Tokyo");
        CLUSTER.runJson(0, "balancer", "set", "--time-zone", "Europe/Berlin");
        assertThat(CLUSTER.runCli("balancer", "show").out()).contains("03:00-04:00 Europe/Berlin");
        CLUSTER.sendPost(node, "/v1/settings", "{\"id\":\"zone\",\"schedule\":{\"time_zone\":\"UTC\"}}");
        assertThat(CLUSTER.runCli("balancer", "show").out()).contains("03:00-04:00 UTC");
        CLUSTER.runJson(0, "balancer", "set", "--windows", "always");
        assertThat(CLUSTER.runCli("balancer", "show").out()).contains("always");
    }

    @Test
    void stopWhoseIdIsTheNameOfAnOptionIsReleased() {
        CLUSTER.runJson(0, "stop", "--id=--all");

        CLUSTER.runJson(2, "start", "--stop-id", "--all");
        CLUSTER.runJson(0, "start", "--stop-id=--all");
    }

    @Test
    void statusEscapesTheReasonAndNamesTheReleasingCommand() {
        CliResult stop = CLUSTER.runCli("stop", "--reason", "a\033[2J\nHolds: none");
        String id = stop.expectExitCode(0).err().strip().replace("id: ", "");

        String status = CLUSTER.runCli("status").expectExitCode(0).out();
        CLUSTER.runCli("start", "--stop-id", id).expectExitCode(0);

        assertThat(status).contains("a\\u001b[2J\\nHolds: none", "shardfence start --stop-id " + id + " --cluster ");
    }

    @Test
    void reshardIsPlannedCommittedAndLeavesARemovableRule() {
        JsonNode plan = CLUSTER.runJson(0, "reshard", "--range", "0%..100%", "--to", "1", "--dry-run");
        JsonNode result = CLUSTER.runJson(0, "reshard", "--range", "0%..100%", "--to", "1", "--id", "all", "--wait");

        assertThat(plan.get("chunk_count").asInt()).isPositive();
        assertThat(result.at("/job/state").asText()).isEqualTo("committed");
        assertThat(CLUSTER.runJson(0, "locate", "@key").get("owner").asInt()).isEqualTo(1);
        assertThat(CLUSTER.runJson(0, "history").findValuesAsText("job")).contains("all");
        assertThat(CLUSTER.runCli("rules", "list").out()).containsPattern("all +0000000000000000 +ffffffffffffffff +1");
        CLUSTER.runJson(0, "rules", "remove", "all");
        assertThat(CLUSTER.runJson(0, "rules", "list").get("rules")).isEmpty();
    }

    @Test
    void waitingForAJobThatIsThrottledPausedAndAbortedExitsWith3() {
        CLUSTER.runJson(0, "stop", "--id", "before-job");
        CompletableFuture<JsonNode> waiter = CompletableFuture.supplyAsync(
                () -> CLUSTER.runJson(3, "reshard", "--range", "0%..100%", "--to", "2", "--id", "slow", "--wait"));
        TestCluster.waitUntil(
                "the job begins", () -> CLUSTER.runCli("jobs", "slow").exitCode() == 0);

        CLUSTER.runJson(0, "job", "throttle", "slow", "--rate", "2MiB/s");
        CLUSTER.runJson(0, "job", "pause", "slow");
        CLUSTER.runJson(0, "start");
        JsonNode paused = CLUSTER.runJson(0, "jobs", "slow");
        CLUSTER.runJson(0, "abort", "slow", "--wait-cleanup");

        assertThat(paused.get("state").asText()).isEqualTo("paused");
        assertThat(paused.get("bytes_per_second").asLong()).isEqualTo(2 << 20);
        assertThat(waiter.join().at("/job/state").asText()).isEqualTo("aborted");
        assertThat(CLUSTER.runCli("jobs").out()).containsPattern("slow +aborted +reshard 0%..100% to 2");
    }

    @Test
    void reshardBeginsWithItsRate() {
        CLUSTER.runJson(0, "stop", "--hold", "rate");
        CLUSTER.runJson(0, "reshard", "--range", "0%..100%", "--to", "1", "--rate", "3MiB/s", "--id", "limited");
        JsonNode job = CLUSTER.runJson(0, "jobs", "limited");
        CLUSTER.runJson(0, "abort", "limited");
        CLUSTER.runJson(0, "start", "--hold", "rate");

        assertThat(job.get("bytes_per_second").asLong()).isEqualTo(3 << 20);
        assertThat(job.at("/forecast/bytes_remaining").isNumber()).isTrue();
    }

    @Test
    void addedShardCanBeDrained() {
        String shard =
                CLUSTER.runJson(0, "shard", "add").at("/outcome/shards/0").asText();
        TestCluster.waitUntil(
                "the shard is active",
                () -> CLUSTER.runJson(0, "shard", "list")
                        .at("/shards/" + shard + "/status")
                        .asText()
                        .equals("active"));

        CLUSTER.runCli("drain", shard, "--wait").expectExitCode(0);

        assertThat(CLUSTER.runCli("shard", "list").out()).containsPattern("\n" + shard + " +retired +0 ");
    }

    @Test
    void balancerSettingsChangeIndependently() {
        CLUSTER.runJson(0, "balancer", "set", "--windows", "22:00-06:00", "--time-zone", "Europe/Berlin");
        CLUSTER.runJson(0, "balancer", "set", "--server-rate", "1GiB/s");
        String settings = CLUSTER.runCli("balancer", "show").out();
        CLUSTER.runJson(2, "balancer", "set", "--windows", "25:00-06:00");
        CLUSTER.runJson(0, "balancer", "set", "--windows", "always", "--server-rate", "unlimited");

        assertThat(settings).contains("22:00-06:00 Europe/Berlin", "1.0 GiB/s");
        assertThat(CLUSTER.runCli("balancer", "show").out()).contains("always", "unlimited");
    }

    @Test
    void latencyBudgetTakesFractionsOfAMillisecondAndUnlimitedButNotZero() {
        CLUSTER.runJson(0, "balancer", "set", "--latency-budget", "1.5ms");
        assertThat(CLUSTER.runJson(0, "balancer", "show")
                        .findValue("latency_budget_us")
                        .asLong())
                .isEqualTo(1500);
        CLUSTER.runJson(0, "balancer", "set", "--latency-budget", "unlimited");
        CLUSTER.runCli("balancer", "set", "--latency-budget", "0ms").expectExitCode(2);

        assertThat(CLUSTER.runCli("balancer", "show").out()).containsPattern("Latency budget: +unlimited");
        CLUSTER.runJson(0, "balancer", "set", "--latency-budget", "5000us");
    }

    @Test
    void balancerTakesTheSameMoveLimitAsTheClusterFile() {
        String original = CLUSTER.runJson(0, "balancer", "show")
                .findValue("max_concurrent_moves")
                .asText();

        CLUSTER.runJson(2, "balancer", "set", "--max-concurrent-moves", "" + (Limits.MAX_CONCURRENT_MOVES + 1));
        CLUSTER.runJson(0, "balancer", "set", "--max-concurrent-moves", "" + Limits.MAX_CONCURRENT_MOVES);
        CLUSTER.runJson(0, "balancer", "set", "--max-concurrent-moves", original);
    }

    @Test
    void stopGraceNeedsAUnitAndCanBeTurnedOff() {
        CLUSTER.runJson(2, "balancer", "set", "--stop-grace", "100");
        CLUSTER.runJson(0, "balancer", "set", "--stop-grace", "0.1s");
        JsonNode settings = CLUSTER.runJson(0, "balancer", "show");
        CLUSTER.runJson(0, "balancer", "set", "--stop-grace", "0ms");

        assertThat(settings.get("stop_grace_ms").asInt()).isEqualTo(100);
        assertThat(CLUSTER.runJson(0, "balancer", "show").get("stop_grace_ms").asInt())
                .isZero();
    }

    @Test
    void holdWhileReportsTheCommandsExitCodeOrABrokenHold() throws IOException {
        String cli = Cli.writeExecutable(CLUSTER.getDirectory()).toString();

        JsonNode failed = runHoldWhile("bash", "-c", "exit 7").expectExitCode(7).parseJson();
        JsonNode broken = runHoldWhile("bash", "-c", "\"$0\" start --stop-id \"$SHARDFENCE_STOP_ID\"", cli)
                .expectExitCode(3)
                .parseJson();
        runHoldWhile("no-such-program").expectExitCode(127);

        assertThat(failed.get("hold_unbroken").asBoolean()).isTrue();
        assertThat(broken.get("hold_unbroken").asBoolean()).isFalse();
    }

    @Test
    void outputIntoAFullDiskGivesExitCode1() throws IOException, InterruptedException {
        Process status = new ProcessBuilder(
                        Cli.writeExecutable(CLUSTER.getDirectory()).toString(),
                        "status",
                        "--cluster=" + CLUSTER.getLocalCluster().getClusterFilePath())
                .redirectOutput(Path.of("/dev/full").toFile())
                .start();

        assertThat(status.getErrorStream())
                .asString(StandardCharsets.UTF_8)
                .contains("standard output could not be written");
        assertThat(status.waitFor()).isOne();
    }

    @Test
    void terminatedHoldWhileEndsItsCommandAndReleasesItsHold() throws IOException, InterruptedException {
        Path pidFile = CLUSTER.getDirectory().resolve("child.pid");
        Process holdWhile = new ProcessBuilder(
                        Cli.writeExecutable(CLUSTER.getDirectory()).toString(),
                        "hold-while",
                        "--cluster=" + CLUSTER.getLocalCluster().getClusterFilePath(),
                        "--",
                        "bash",
                        "-c",
                        "echo $$ > \"$0.new\"; mv \"$0.new\" \"$0\"; exec tail -f /dev/null",
                        pidFile.toString())
                .start();
        TestCluster.waitUntil("the command runs", () -> Files.exists(pidFile));
        ProcessHandle child = ProcessHandle.of(
                        Long.parseLong(Files.readString(pidFile).strip()))
                .orElseThrow();

        holdWhile.toHandle().destroy();

        assertThat(holdWhile.waitFor()).isNotZero();
        assertThat(child.isAlive()).isFalse();
    }

    private static CliResult runHoldWhile(String... command) {
        String[] arguments = new String[command.length + 4];
        arguments[0] = "hold-while";
        arguments[1] = "--json";
        arguments[2] = "--cluster=" + CLUSTER.getLocalCluster().getClusterFilePath();
        arguments[3] = "--";
        System.arraycopy(command, 0, arguments, 4, command.length);
        return Cli.runCommand(arguments);
    }
}
