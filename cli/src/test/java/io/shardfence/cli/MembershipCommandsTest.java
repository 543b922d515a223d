package io.shardfence.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.support.ClusterFileLock;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.DurableFiles;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Commands that meet dead nodes or change the membership. Each test has its own cluster. */
class MembershipCommandsTest {
    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(layout -> layout.setShardCount(2).setChunkCount(8));

    @Test
    void replacingAddingAndRemovingNodesKeepsTheClusterFileCurrent() {
        cluster.killNode("server-1");
        TestCluster.waitUntil(
                "status names only the dead server",
                () -> cluster.runCli("status").out().contains("1 down: server-1\n"));
        cluster.runJson(0, "node", "replace", "server-1", "server-4", "--id", "replace");
        JsonNode retry = cluster.runJson(0, "node", "replace", "server-1", "server-4", "--id", "replace");
        cluster.getLocalCluster().startNode("server-4");
        waitUntilRemoved("server-1");

        cluster.runJson(0, "node", "add", "coordinator-4", "--role", "coordinator");
        cluster.getLocalCluster().startNode("coordinator-4");
        cluster.runJson(0, "node", "remove", "coordinator-1", "--wait");
        assertThat(listNodes()).doesNotContain("coordinator-1");

        assertThat(retry.get("replayed").asBoolean()).isTrue();
        assertThat(cluster.getLocalCluster().getClusterFile().nodes())
                .extracting(NodeEntry::name)
                .containsAll(listNodes())
                .contains("server-4", "coordinator-4")
                .doesNotContain("server-1");
        assertThat(cluster.getLocalCluster().getClusterFile().leavingNames()).containsExactly("coordinator-1");
        cluster.runJson(0, "stop", "--wait-cleanup");

        cluster.killNode("coordinator-1");
        LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);
        assertThat(cluster.getLocalCluster().getNode("coordinator-1").process()).isNull();
    }

    @Test
    void severalServersLeaveInOneJob() {
        cluster.runJson(0, "stop");
        cluster.runJson(0, "node", "add", "server-4");
        cluster.runJson(0, "node", "add", "server-5");
        cluster.runJson(3, "node", "remove", "server-3", "server-4", "server-5", "--dry-run");

        cluster.runJson(0, "node", "remove", "server-4", "server-5", "--wait", "--id", "both");

        assertThat(listNodes()).doesNotContain("server-4", "server-5");
        assertThat(cluster.runCli("jobs").out()).contains("remove nodes server-4, server-5");
        assertThat(cluster.getLocalCluster().getClusterFile().leavingNames())
                .containsExactlyInAnyOrder("server-4", "server-5");
    }

    @Test
    void hostsFileAddsAServerOnAHostWhoseServerHasLeft() throws IOException {
        cluster.restartWithCredentials();
        cluster.runJson(0, "stop");
        String hostsFile = Files.writeString(cluster.getDirectory().resolve("hosts"), "127.0.0.2\n")
                .toString();
        cluster.runJson(0, "node", "add", "--hosts-file", hostsFile);
        cluster.runJson(0, "node", "remove", "server-4", "--wait");
        int nodeCount = listNodes().size();

        cluster.runJson(0, "node", "add", "--hosts-file", hostsFile);

        assertThat(listNodes()).hasSize(nodeCount + 1);
        assertThat(cluster.getLocalCluster().getClusterFile().leavingNames()).isEmpty();
    }

    @Test
    void replayWithAHostsFileListsNoServerThatHasLeft() throws IOException {
        cluster.restartWithCredentials();
        cluster.runJson(0, "stop");
        String hostsFile = Files.writeString(cluster.getDirectory().resolve("hosts"), "127.0.0.2\n")
                .toString();
        cluster.runJson(0, "node", "add", "--hosts-file", hostsFile, "--id=first");
        cluster.runJson(0, "node", "remove", "server-4", "--wait");
        int nodeCount = listNodes().size();

        assertThat(cluster.runCli("node", "add", "--hosts-file", hostsFile, "--id=first")
                        .expectExitCode(0)
                        .err())
                .contains("server-4 that this command added has left since");
        cluster.runJson(0, "node", "add", "--hosts-file", hostsFile, "--id=second");

        assertThat(listNodes()).hasSize(nodeCount + 1);
    }

    @Test
    void addressOfANodeCanBeTakenOnlyWhileItIsDown() {
        cluster.runJson(0, "stop");
        ClusterFile file = cluster.getLocalCluster().getClusterFile();
        NodeEntry server = file.getNode("server-1");
        for (NodeEntry old : List.of(server, file.getNode("coordinator-1"))) {
            waitUntilListed(old.name(), "up");
            assertThat(runAtAddress(old, "node", "replace", old.name(), "new")
                            .expectExitCode(2)
                            .err())
                    .contains(old.name() + ", which is up");
            runAtAddress(old, "node", "replace", old.name(), "new", "--dry-run").expectExitCode(2);
        }
        assertThat(cluster.getLocalCluster().getClusterFile()).isEqualTo(file);
        cluster.runJson(0, "node", "replace", "server-1", "server-4", "--id", "replace");
        runAtAddress(server, "node", "add", "new").expectExitCode(2);
        assertThat(listNodes()).doesNotContain("new");
        cluster.runJson(0, "abort", "replace");

        cluster.killNode("server-1");
        waitUntilListed("server-1", "down");
        String[] replacement = {"node", "replace", "server-1", "new", "--id", "dead"};
        runAtAddress(server, replacement).expectExitCode(0);
        cluster.getLocalCluster().startNode("new");
        runAtAddress(server, replacement).expectExitCode(0);
        cluster.runJson(0, "start");

        waitUntilRemoved("server-1");
        assertThat(cluster.getLocalCluster().getClusterFile().getNode("new").getPorts())
                .isEqualTo(server.getPorts());
    }

    @Test
    void addressOfAStoppedServerCannotBeTakenWhileAShardNeedsIt() {
        ClusterFile file = cluster.getLocalCluster().getClusterFile();
        List<String> names = List.of("server-1", "server-2");
        names.forEach(cluster::killNode);
        names.forEach(name -> waitUntilListed(name, "down"));

        CliResult result = runAtAddress(file.getNode("server-1"), "node", "replace", "server-1", "new");

        assertThat(result.expectExitCode(2).err()).contains("server-1, without which shard 0 has no quorum");
        assertThat(cluster.getLocalCluster().getClusterFile()).isEqualTo(file);
        assertThat(listNodes()).doesNotContain("new");
    }

    @Test
    void clusterThatIsRecreatedFromItsFileOmitsTheLeavingNodes() throws IOException {
        cluster.runJson(0, "node", "replace", "server-1", "server-4");
        cluster.getLocalCluster().killNodes();
        cluster.getLocalCluster()
                .getClusterFile()
                .withLeavingNode("coordinator-1")
                .save();
        DurableFiles.deleteDirectory(cluster.getDirectory().resolve("data"));
        Files.createFile(cluster.getDirectory().resolve("bootstrap-pending"));

        LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);

        assertThat(listNodes())
                .containsExactlyInAnyOrder("coordinator-2", "coordinator-3", "server-2", "server-3", "server-4");
        assertThat(cluster.getAdmin().getShards().getShardsList()).allMatch(shard -> shard.getReplicasCount() == 3);
    }

    @Test
    void replacedNodesThatCannotStartDoNotFailLocalUp() throws IOException {
        for (String name : List.of("server-3", "coordinator-3")) {
            cluster.killNode(name);
            Files.write(cluster.getDataDirectory(name).resolve("identity.properties"), new byte[0]);
            Files.delete(cluster.getDataDirectory(name).resolve("identity.copy"));
        }
        cluster.runJson(0, "node", "replace", "server-3", "server-4");
        cluster.runJson(0, "node", "remove", "coordinator-3");

        LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);

        assertThat(cluster.getLocalCluster().getNode("server-4").process()).isNotNull();
    }

    @Test
    void dryRunShowsTheReplicasThatWouldMoveAndChangesNothing() {
        List<String> nodes = listNodes();

        String plan = cluster.runCli("node", "replace", "server-1", "server-new", "--dry-run")
                .expectExitCode(0)
                .out();

        assertThat(plan).containsPattern("server-1 +[1-9]\\d* +0 ").containsPattern("server-new +0 +[1-9]");
        assertThat(listNodes()).isEqualTo(nodes);
        cluster.runCli("node", "remove", "server-1", "--dry-run").expectExitCode(3);
    }

    @Test
    void abortedRemovalKeepsTheServerInTheClusterAndItsFile() {
        cluster.runJson(0, "stop");
        cluster.runJson(0, "node", "replace", "server-1", "server-4", "--id", "replace");
        assertThat(cluster.runCli("jobs").out()).containsPattern("replace +paused +remove node server-1 +0/2 replicas");

        cluster.runJson(0, "abort", "replace");

        assertThat(cluster.getLocalCluster().getClusterFile().leavingNames()).isEmpty();
        cluster.runJson(3, "node", "replace", "server-1", "server-4", "--id", "replace", "--wait");
        assertThat(cluster.getLocalCluster().getClusterFile().leavingNames()).isEmpty();
        cluster.runJson(0, "node", "maintenance", "server-1", "--for", "1h");
        assertThat(cluster.runCli("node", "list").out()).containsPattern("server-1 +server +up, maintenance");
        cluster.runJson(0, "node", "maintenance", "server-1", "--end");
        assertThat(cluster.runCli("node", "list").out()).doesNotContain("maintenance", "leaving");
    }

    @Test
    void concurrentNodeCommandsAllReachTheClusterFile() throws IOException, InterruptedException {
        List<String> names = List.of("server-a", "server-b", "server-c", "server-d");
        String executable = Cli.writeExecutable(cluster.getDirectory()).toString();
        String clusterOption = "--cluster=" + cluster.getLocalCluster().getClusterFilePath();
        List<Process> processes = new ArrayList<>();
        for (String name : names) {
            processes.add(new ProcessBuilder(executable, "node", "add", name, clusterOption).start());
        }

        for (Process process : processes) {
            assertThat(process.waitFor()).isZero();
        }
        assertThat(cluster.getLocalCluster().getClusterFile().nodes())
                .extracting(NodeEntry::name)
                .containsAll(names);
    }

    @Test
    void leavingNodeCanRestartAndItsNameCanBeReused() {
        cluster.runJson(0, "node", "replace", "server-1", "server-4");
        cluster.killNode("server-1");
        assertThat(cluster.getLocalCluster().getNodes())
                .noneMatch(node -> node.entry().name().equals("server-1"));

        assertThat(cluster.getLocalCluster().startNode("server-1").process()).isNotNull();
        cluster.getLocalCluster().startNode("server-4");
        waitUntilRemoved("server-1");
        cluster.killNode("server-1");
        int oldId =
                cluster.getLocalCluster().getClusterFile().getNode("server-1").id();
        for (String directory : List.of("./data/server-2/", "data/server-2/inner", "data")) {
            cluster.runJson(2, "node", "add", "server-1", "--data-directory", directory);
        }
        cluster.runJson(0, "node", "add", "server-1", "--data-directory", "data/server-1-new");

        ClusterFile file = cluster.getLocalCluster().getClusterFile();
        assertThat(file.leavingNames()).isEmpty();
        assertThat(file.getNode("server-1").id()).isGreaterThan(oldId);
    }

    @Test
    void removedNodeNeitherReturnsByAReplayNorPassesAnythingToItsSuccessor() throws IOException {
        Path path = cluster.getLocalCluster().getClusterFilePath();
        Files.setAttribute(path, "unix:mode", 0660);
        cluster.runJson(0, "stop");
        cluster.runJson(0, "node", "add", "server-4", "--zone", "old", "--id", "add");
        assertThat(Files.getPosixFilePermissions(Path.of(path + ".lock")))
                .isEqualTo(PosixFilePermissions.fromString("rw-rw----"));
        ClusterFile staleFile = ClusterFile.load(path);
        cluster.runJson(0, "node", "remove", "server-4", "--id", "remove");
        cluster.runJson(0, "start");
        waitUntilRemoved("server-4");
        cluster.runJson(0, "node", "add", "server-5");
        ClusterFile currentFile = ClusterFile.load(path);

        cluster.runJson(0, "node", "add", "server-4", "--zone", "old", "--id", "add");
        cluster.runJson(3, "node", "add", "server-4", "--zone", "other", "--id", "add");
        assertThat(ClusterFile.load(path)).isEqualTo(currentFile);

        staleFile.save();
        int id = cluster.runJson(0, "node", "add", "server-4")
                .at("/outcome/node_id")
                .asInt();
        cluster.runJson(0, "node", "add", "server-4", "--zone", "old", "--id", "add");
        assertThat(ClusterFile.load(path).getNode("server-4"))
                .extracting(NodeEntry::id, NodeEntry::zone)
                .containsExactly(id, "");
        cluster.runJson(0, "node", "remove", "server-4", "--id", "remove", "--wait");
        assertThat(listNodes()).contains("server-4");
    }

    @Test
    void localUpStartsANodeWhoseRemovalIsUnfinished() {
        cluster.runJson(0, "stop");
        cluster.runJson(0, "node", "replace", "server-1", "server-4");
        cluster.killNode("server-1");

        LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);

        assertThat(cluster.getLocalCluster().getNode("server-1").process()).isNotNull();
    }

    @Test
    void abortWaitsForTheClusterFileOnlyWithinItsTimeout() throws IOException, InterruptedException {
        Path path = cluster.getLocalCluster().getClusterFilePath();
        Path errors = cluster.getDirectory().resolve("abort.err");
        cluster.runJson(0, "stop");
        cluster.runJson(0, "node", "replace", "server-1", "server-4", "--id", "replace");
        ProcessBuilder abort = new ProcessBuilder(
                        Cli.writeExecutable(cluster.getDirectory()).toString(),
                        "abort",
                        "replace",
                        "--id=abort",
                        "--timeout=2s",
                        "--cluster=" + path)
                .redirectError(errors.toFile());

        try (ClusterFileLock unused = ClusterFileLock.acquireLock(path, Duration.ZERO)) {
            TestCluster.waitUntil("the abort succeeds", () -> abort.start().waitFor() == 0);
        }

        Matcher lockTimeout = Pattern.compile("lock after (\\d+) ms").matcher(Files.readString(errors));
        assertThat(lockTimeout.find()).isTrue();
        assertThat(Integer.parseInt(lockTimeout.group(1))).isLessThan(2_000);
    }

    @Test
    void statusNamesAWaitingCoordinatorGroupAndRecoverOverridesIt() {
        cluster.runJson(0, "stop", "--id", "before", "--wait-cleanup");
        cluster.killNode("coordinator-1");
        cluster.killNode("coordinator-2");
        cluster.getLocalCluster().startNode("coordinator-2");

        JsonNode waiting = cluster.runJson(75, "status", "--timeout", "1s").at("/waiting_groups/0");
        JsonNode overHttp =
                cluster.sendGet("coordinator-2", "/v1/status?timeout_ms=100").expectJson(503);
        cluster.runJson(2, "recover");
        cluster.runJson(0, "recover", "--trust-disks");

        assertThat(waiting.get("group").asText()).isEqualTo("coordinator");
        assertThat(waiting.get("remedy").asText()).contains("coordinator-1", "recover --trust-disks");
        assertThat(overHttp.at("/waiting_groups/0")).isEqualTo(waiting);
        assertThat(cluster.runJson(0, "status").at("/holds/0/stop_id").asText()).isEqualTo("before");
    }

    @Test
    void auditHasStepDownsAndRecoveriesEvenOfANodeThatDiedBeforeAnyCoordinatorRan() throws IOException {
        cluster.runJson(0, "step-down");
        List.of("coordinator-1", "coordinator-2", "coordinator-3").forEach(cluster::killNode);
        cluster.sendPost("server-1", "/v1/recover", "{\"trust_disks\":true,\"caller\":\"alice\"}")
                .expectJson(200);
        cluster.killNode("server-1");

        LocalCluster.startCluster(cluster.getDirectory(), LocalClusterOptions.DEFAULT);

        TestCluster.waitUntil(
                "the audit has the recovery",
                () -> cluster.runCli("audit").out().contains("trust_disks"));
        assertThat(cluster.runCli("audit").out())
                .containsPattern(
                        System.getProperty("user.name") + "@127.0.0.1 +ok +step_down \\{\"leader\":\"coordinator-")
                .containsPattern("alice@127.0.0.1 +ok +trust_disks \\{\"node\":\"server-1\"");
    }

    @Test
    void stopSucceedsWhileEachCoordinatorInTurnIsPaused() throws IOException, InterruptedException {
        for (String name : List.of("coordinator-1", "coordinator-2", "coordinator-3")) {
            cluster.signalNode(name, "STOP");
            JsonNode reply = cluster.runJson(0, "stop");
            cluster.signalNode(name, "CONT");

            assertThat(reply.get("replayed").asBoolean()).isFalse();
        }
    }

    private CliResult runAtAddress(NodeEntry node, String... command) {
        List<String> arguments = new ArrayList<>(List.of(command));
        arguments.add("--peer-port=" + node.peerPort());
        arguments.add("--http-port=" + node.httpPort());
        arguments.add("--resp-port=" + node.respPort());
        return cluster.runCli(arguments.toArray(String[]::new));
    }

    private void waitUntilListed(String name, String state) {
        Pattern row = Pattern.compile(name + " +\\w+ +" + state);
        TestCluster.waitUntil(
                name + " is " + state,
                () -> row.matcher(cluster.runCli("node", "list").out()).find());
    }

    private void waitUntilRemoved(String name) {
        TestCluster.waitUntil(name + " leaves", () -> !listNodes().contains(name));
    }

    private List<String> listNodes() {
        return cluster.runJson(0, "node", "list").findValuesAsText("name");
    }
}
