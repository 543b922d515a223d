package io.shardfence.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ModelCommandTest {
    private final StringWriter output = new StringWriter();
    private final StringWriter errors = new StringWriter();

    private int executeCommand(String... arguments) {
        return new CommandLine(new ModelCommand())
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
    }

    private JsonNode parseOutput() throws IOException {
        return new ObjectMapper().readTree(output.toString());
    }

    @Test
    void everyPropertyHoldsAndEveryGoalIsReachable() throws IOException {
        assertThat(executeCommand("--json")).as("%s%s", errors, output).isZero();

        JsonNode searches = parseOutput().get("searches");
        assertThat(searches)
                .filteredOn(search -> search.get("complete").asBoolean())
                .isNotEmpty()
                // The model of deferred-correction has only five booleans. Its two races show that it is not vacuous.
                .allMatch(search -> search.get("name").asText().equals("deferred-correction")
                        ? search.get("state_count").asLong() == 19
                        : search.get("state_count").asLong() > 1000);
        assertThat(searches)
                .filteredOn(search -> search.get("violation").isTextual())
                .hasSize(Goal.values().length);
    }

    @Test
    void racePrintsItsCounterexampleAndExitsOne() {
        assertThat(executeCommand("--race", "old-disk-votes")).isEqualTo(1);

        assertThat(output.toString())
                .containsSubsequence("VIOLATES CommittedEntrySurvives", "RestoreOldDisk node=0", "BecomeLeader");
    }

    @Test
    void listsEveryRace() throws IOException {
        assertThat(executeCommand("--list-races", "--json")).isZero();

        assertThat(parseOutput().findValuesAsText("name"))
                .hasSize(Race.values().length)
                .contains("memory-only-drain", "abort-lost-at-step-up", "no-term-fence", "ack-before-apply");
    }

    @Test
    void unknownRaceIsInvalid() {
        assertThat(executeCommand("--race", "no-such-race")).isEqualTo(2);

        assertThat(errors.toString()).contains("unknown race 'no-such-race'");
    }

    @Test
    void missingSpinNamesTheRemedy(@TempDir Path emptyDirectory) {
        assertThatThrownBy(() -> Toolchain.findIn(emptyDirectory.toString()))
                .isInstanceOf(ModelToolException.class)
                .hasMessageContainingAll("'spin'", "scripts/install-tools");
    }
}
