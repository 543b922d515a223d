package io.shardfence.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

/** Help, completion and bad arguments, none of which needs a cluster. */
class UsageTest {
    @TempDir
    private Path directory;

    static Stream<String> listCommands() {
        return listSubcommands(Subcommands.createRoot());
    }

    @ParameterizedTest
    @MethodSource("listCommands")
    void everyCommandHasHelpAndJson(String command) {
        CliResult help = Cli.runCommand((command + " --help").split(" ")).expectExitCode(0);

        assertThat(help.out()).contains("Usage: shardfence " + command, "--json");
    }

    @Test
    void referenceNamesEveryCommand() throws IOException {
        String reference =
                Files.readString(Path.of(System.getProperty("shardfence.checkout"), "docs/reference/cli.md"));

        assertThat(listCommands()).allSatisfy(command -> assertThat(reference).contains("`" + command));
    }

    @Test
    void completionIsValidBash() throws IOException, InterruptedException {
        String script = Cli.runCommand("completion").expectExitCode(0).out();
        Path file = Files.writeString(directory.resolve("completion"), script);

        assertThat(script).contains("--wait-cleanup", "--initial-weights");
        assertThat(new ProcessBuilder("bash", "-n", file.toString()).start().waitFor())
                .isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    stpo                                              | stpo
                    local                                             | missing command
                    stop --timeout 30                                 | not a duration with a unit
                    stop --timeout 0s                                 | must be from 1ms
                    stop --cluster DIR/missing.yaml                   | does not exist
                    job throttle j --rate 50                          | a rate with a unit
                    reshard --to 1                                    | --range
                    drain many                                        | is not an int
                    local nodes --dir DIR                             | has no cluster.yaml
                    local up --dir DIR --servers 2                    | exceeds the server count
                    local up --dir DIR --coordinators 0               | coordinator count
                    local up --dir DIR --base-port 65530              | port must be from 1 to 65535
                    local up --dir DIR --initial-weights 1,2          | one initial weight for each
                    local up --dir DIR --shards 2 --initial-weights 1,NaN | weight
                    """)
    void badInputExitsWith2AndNamesItsCause(String command, String expectedCause) {
        CliResult result = Cli.runCommand((command.replace("DIR", directory.toString()) + " --json").split(" "));

        JsonNode outcome = result.expectExitCode(2).parseJson().get("outcome");
        assertThat(outcome.get("status").asText()).isEqualTo("invalid");
        assertThat(outcome.get("reason").asText()).contains(expectedCause);
        assertThat(result.err()).contains(expectedCause).doesNotContain("\tat ");
        assertThat(directory).isEmptyDirectory();
    }

    private static Stream<String> listSubcommands(CommandLine parent) {
        return parent.getSubcommands().entrySet().stream()
                .flatMap(entry -> Stream.concat(
                        Stream.of(entry.getKey()),
                        listSubcommands(entry.getValue()).map(name -> entry.getKey() + " " + name)));
    }
}
