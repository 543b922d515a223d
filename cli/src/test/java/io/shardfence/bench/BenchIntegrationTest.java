package io.shardfence.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.shardfence.api.local.LocalCluster;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.checker.Promise;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs the demo and the small workload on real processes. It is in this module because nodes run its main class. */
class BenchIntegrationTest {
    @TempDir
    Path directory;

    @Test
    void demoHasEvidenceForEveryPromise() throws IOException {
        JsonNode report = runCommand(new DemoCommand(), "--dir", directory.toString());
        assertThat(report.at("/check/promises"))
                .hasSize(Promise.values().length)
                .noneMatch(promise -> promise.get("evidence").isEmpty());
        assertThat(report.at("/check/promises/1/evidence/acknowledged aborts").asInt())
                .isPositive();
        assertCleanedUp();
    }

    @Test
    void smallWorkloadKeepsEveryPromiseUnderEveryFault() throws IOException {
        JsonNode report = runCommand(new BenchCommand(), "--workload", "small", "--dir", directory.toString());
        assertThat(report.get("phases").findValuesAsText("fault"))
                .contains("step-down", "kill", "pause", "kill-server");
        assertThat(report.get("phases"))
                .allMatch(phase -> phase.at("/writes/count").asInt() > 0);
        assertThat(report.get("phases"))
                .filteredOn(phase -> phase.at("/commands/stop/count").asInt() > 0)
                .hasSize(4)
                .allMatch(phase -> phase.get("fault_count").asInt() > 0);
        assertThat(report.at("/check/promises/3/evidence/committed reshards").asInt())
                .isPositive();
        assertCleanedUp();
    }

    @Test
    void twoLoadersShareAnExistingCluster() throws IOException {
        LocalCluster cluster = LocalCluster.startCluster(
                directory,
                LocalClusterOptions.DEFAULT.withLayout(
                        layout -> layout.setShardCount(3).setInitialShardCount(1)));
        try {
            CompletableFuture<JsonNode> second = CompletableFuture.supplyAsync(() -> runLoader(cluster, 1));
            JsonNode first = runLoader(cluster, 0);
            assertThat(first.at("/phases/0/commands/stop/count").asInt()).isEqualTo(4);
            assertThat(second.join().at("/phases/0/commands/stop/count").asInt())
                    .isZero();
            assertThat(second.join()
                            .at("/check/promises/6/evidence/acknowledged writes")
                            .asInt())
                    .isPositive();
        } finally {
            cluster.deleteCluster();
        }
    }

    private static JsonNode runLoader(LocalCluster cluster, int index) {
        return runCommand(
                new BenchCommand(),
                "--cluster=" + cluster.getClusterFilePath(),
                "--faults=step-down",
                "--loader-count=2",
                "--loader-index=" + index);
    }

    private static JsonNode runCommand(Object command, String... arguments) {
        return runCommand(0, command, arguments);
    }

    static JsonNode runCommand(int expectedExitCode, Object command, String... arguments) {
        StringWriter output = new StringWriter();
        StringWriter progress = new StringWriter();
        int exitCode = new CommandLine(command)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(progress))
                .execute(
                        Stream.concat(Stream.of("--json"), Stream.of(arguments)).toArray(String[]::new));
        assertThat(exitCode).as("%s%s", progress, output).isEqualTo(expectedExitCode);
        try {
            return new ObjectMapper().readTree(output.toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void assertCleanedUp() throws IOException {
        assertThat(directory).isEmptyDirectory();
        String path = directory.toRealPath().toString();
        assertThat(ProcessHandle.allProcesses())
                .noneMatch(process -> process.info().commandLine().orElse("").contains(path));
    }
}
