package io.shardfence.cli;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.CommandScenarios.Scenario;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.LostReplies;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.config.Credentials;
import io.shardfence.protocol.Users;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/**
 * Repeating a command as exit code 75 asks must end in a definite and true outcome. The first run of each command loses its first reply, and
 * each repetition gets one reply more, so that the command is cut off after each of its requests in turn.
 */
@Timeout(1_200)
class RepeatedCommandsTest {
    /** A run without a lost reply has an unknown outcome only if its own timeout expires, or if no repetition can help. */
    private static final int MAX_FAULT_FREE_RUN_COUNT = 20;

    private static final CommandLine ROOT_COMMAND = Subcommands.createRoot();

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(2).setReplicaCount(1).setChunkCount(4)));

    @ParameterizedTest
    @ValueSource(strings = {"admin", "operator", "monitor", "writer", "reader"})
    void repetitionEndsInADefiniteAndTrueOutcome(String role, @TempDir Path directory) throws Exception {
        try (AdminClient admin =
                AdminClient.connect(cluster.restartWithCredentials()).withTimeout(Duration.ofMinutes(2))) {
            String password = cluster.runJson(
                            0, "user", "add", "caller", "--id=add-caller", "--role=" + role, "--timeout=2m")
                    .get("password")
                    .asText();
            CommandScenarios scenarios = new CommandScenarios(cluster, admin, directory);
            SoftAssertions softly = new SoftAssertions();
            for (var entry : CommandScenarios.ENTRIES.entrySet()) {
                boolean isPermitted = entry.getValue().permittedRoles().contains(role);
                Scenario scenario = entry.getValue().setup().prepareScenario(scenarios);

                List<CliResult> runs = repeatCommand(entry.getKey(), scenario, password);

                CliResult last = runs.get(runs.size() - 1);
                String description = entry.getKey() + " as " + role + ": " + runs;
                softly.assertThat(last.exitCode())
                        .as("%s", description)
                        .isIn(isPermitted ? scenario.exitCodes() : Set.of(ExitCodes.REFUSED));
                softly.assertThat(scenario.isDone().test(runs))
                        .as("%s", description)
                        .isEqualTo(isPermitted);
                softly.assertThat(Users.isRoleRefusal(last.out() + last.err()))
                        .as("%s", description)
                        .isEqualTo(!isPermitted);
                scenarios.cleanUp();
            }
            softly.assertAll();
        }
    }

    private List<CliResult> repeatCommand(String command, Scenario scenario, String password) throws Exception {
        String[] arguments = createArguments(command, scenario);
        List<CliResult> runs = new ArrayList<>();
        int faultFreeRunCount = 0;
        while (faultFreeRunCount < MAX_FAULT_FREE_RUN_COUNT) {
            LostReplies fault = new LostReplies(
                    runs.size(), () -> Credentials.runWithPassword(password, () -> Cli.runCommand(arguments)));
            CliResult result = fault.runCommand();
            runs.add(result);
            if (!isUnknown(result, fault.hasLostReply())) {
                return runs;
            }
            faultFreeRunCount += fault.hasLostReply() ? 0 : 1;
            scenario.beforeRepetition().run();
        }
        return runs;
    }

    private String[] createArguments(String command, Scenario scenario) {
        List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
        arguments.addAll(
                List.of("--json", "--cluster=" + cluster.getLocalCluster().getClusterFilePath()));
        if (findCommand(command).getCommandSpec().findOption("--id") != null) {
            arguments.add("--id=" + CommandScenarios.getId(command));
        }
        if (!scenario.arguments().contains("--timeout")) {
            arguments.add("--timeout=2m");
        }
        Stream.of(scenario.arguments().split(" "))
                .filter(word -> !word.isEmpty())
                .forEach(arguments::add);
        return arguments.toArray(String[]::new);
    }

    static CommandLine findCommand(String name) {
        CommandLine command = ROOT_COMMAND;
        for (String word : name.split(" ", -1)) {
            command = command.getSubcommands().get(word);
        }
        return command;
    }

    /**
     * Besides exit code 75: {@code health} and {@code node can-restart} report silent coordinators as a failed check, and {@code hold-while}
     * asks for a repetition if a node was too slow to prepare. And if a call with a fixed, short timeout ends by itself on a slow machine, the fault's interrupt can reach a later step.
     */
    private static boolean isUnknown(CliResult result, boolean hasLostReply) {
        return result.exitCode() == ExitCodes.RETRYABLE
                || (result.exitCode() == ExitCodes.REFUSED
                        && Stream.of("the coordinators did not answer", "\"volumes_consistent\":false")
                                .anyMatch(result.out()::contains))
                || (result.exitCode() == ExitCodes.FAILED
                        && hasLostReply
                        && result.err().contains("nterrupt"));
    }
}
