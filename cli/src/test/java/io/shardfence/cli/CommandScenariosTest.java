package io.shardfence.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.support.CommandGroup;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps a new command from being left out of {@link RepeatedCommandsTest}. */
class CommandScenariosTest {
    /** They send no request to an operator's cluster. */
    private static final Set<String> LOCAL_COMMANDS = Set.of(
            "demo",
            "local up",
            "local nodes",
            "local start",
            "local down",
            "init",
            "coordinator",
            "server",
            "backup list",
            "model",
            "simulate",
            "bench",
            "bench sample",
            "completion");

    @Test
    void everyCommandHasAScenarioOrIsLocal() {
        assertThat(UsageTest.listCommands()
                        .filter(name -> !(RepeatedCommandsTest.findCommand(name).getCommand() instanceof CommandGroup)))
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(CommandScenarios.ENTRIES.keySet().stream(), LOCAL_COMMANDS.stream())
                                .toList());
    }
}
