package io.shardfence.simulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.shardfence.simulator.Race;
import io.shardfence.simulator.SeededRun;
import io.shardfence.simulator.cluster.RuleSet;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SimulateCommandTest {
    private final StringWriter output = new StringWriter();
    private final StringWriter errors = new StringWriter();

    /** The entry point of the separate JVM. */
    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @Test
    void traceHashIsEqualInAnotherJvm() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java,
                        "-cp",
                        System.getProperty("java.class.path"),
                        getClass().getName(),
                        "--seed=7",
                        "--seeds=6",
                        "--threads=1",
                        "--json")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        assertThat(runCommand("--seed=7", "--seeds=6", "--threads=2", "--json")).isZero();

        JsonNode other = new ObjectMapper().readTree(process.getInputStream());
        assertThat(process.waitFor()).isZero();
        assertThat(readJson().get("trace_hash").asText())
                .matches("[0-9a-f]{16}")
                .isEqualTo(other.get("trace_hash").asText());
    }

    @Test
    void traceHashDependsOnTheSeed() {
        assertThat(new SeededRun(1, RuleSet.PRODUCTION).run().traceHash())
                .isNotEqualTo(new SeededRun(2, RuleSet.PRODUCTION).run().traceHash());
    }

    @Test
    void violationPrintsATimelineAndACommandThatReplaysIt() {
        assertThat(runCommand("--race=stop-skips-jobs", "--threads=2")).isEqualTo(1);
        assertThat(output.toString()).contains("Timeline of seed", "coordinator applies");
        String violation = findLine("Seed ");
        String[] replayArguments = findLine("  replay: ")
                .replace("  replay: ./shardfence simulate ", "")
                .split(" ", -1);
        output.getBuffer().setLength(0);

        assertThat(runCommand(replayArguments)).isEqualTo(1);
        assertThat(findLine("Seed ")).isEqualTo(violation);
    }

    @Test
    void listsEveryRace() throws Exception {
        assertThat(runCommand("--list-races", "--json")).isZero();
        assertThat(readJson().findValuesAsText("name"))
                .hasSize(Race.values().length)
                .contains("stop-without-drain", "old-disk-votes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--race=unknown", "--seeds=0", "--threads=0", "--max-failures=-1"})
    void badArgumentIsNamed(String argument) throws Exception {
        assertThat(runCommand(argument, "--json")).isEqualTo(2);
        assertThat(readJson().get("ok").asBoolean()).isFalse();
        assertThat(errors.toString()).contains(argument.substring(2, argument.indexOf('=')));
    }

    private int runCommand(String... arguments) {
        return new CommandLine(new SimulateCommand())
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(errors, true))
                .execute(arguments);
    }

    private JsonNode readJson() throws JsonProcessingException {
        return new ObjectMapper().readTree(output.toString());
    }

    private String findLine(String prefix) {
        return output.toString()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .findFirst()
                .orElseThrow();
    }
}
