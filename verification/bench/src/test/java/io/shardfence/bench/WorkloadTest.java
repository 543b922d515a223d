package io.shardfence.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class WorkloadTest {
    private static Workload loadWorkload(String... arguments) {
        return CommandLine.populateCommand(new BenchCommand(), arguments).loadWorkload();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "archive",
                "baseline",
                "beyond-memory",
                "demo",
                "dense",
                "dense-400",
                "dense-local",
                "growth",
                "large-map",
                "peer",
                "small"
            })
    void comparesOnlyToPhasesThatExist(String name) {
        List<Phase> phases = loadWorkload("--workload", name).phases();
        assertThat(phases)
                .allMatch(phase -> phase.compareTo().isEmpty()
                        || phases.stream().anyMatch(other -> other.name().equals(phase.compareTo())));
    }

    @Test
    void keepsTheBaselineCommandLine() {
        Workload workload = loadWorkload("--workload", "baseline", "--write-rate", "1234");
        List<Phase> phases = workload.phases().stream()
                .filter(phase -> !phase.name().equals("warm-up"))
                .toList();
        assertThat(workload.cluster()).isEqualTo(new Workload.ClusterShape(3, 16, 400, 1_800_000, 100, List.of(), 250));
        assertThat(phases)
                .allMatch(phase -> phase.writeRate() == 1234 && phase.fault().changesLeader());
        assertThat(phases.stream().mapToInt(Phase::stops).sum()).isEqualTo(100);
        assertThat(phases.stream().mapToInt(Phase::aborts).sum()).isEqualTo(20);
        assertThat(phases.stream().map(Phase::duration).reduce(Duration::plus)).contains(Duration.ofMinutes(5));
    }

    @Test
    void createsOnePhaseForEachFault() {
        Workload workload =
                loadWorkload("--workload=archive", "--faults=none,pause", "--duration=2m", "--set=cluster.servers=8");
        assertThat(workload.cluster().servers()).isEqualTo(8);
        assertThat(workload.phases()).extracting(Phase::fault).containsExactly(Phase.Fault.NONE, Phase.Fault.PAUSE);
        assertThat(workload.phases())
                .allMatch(phase -> phase.stops() == 260 && phase.duration().toSeconds() == 120);
    }

    @Test
    void readsFileThatExtendsBuiltInWorkload(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("w.yaml"), "extends: peer\nphases: [{name: a, stops: 2}]");
        Workload workload = loadWorkload("--workload", file.toString());
        assertThat(workload.data().valueBytes()).isEqualTo(1024);
        assertThat(workload.phases()).singleElement().matches(phase -> phase.stops() == 2 && phase.writeRate() == 500);
    }

    @ParameterizedTest
    @CsvSource({
        "--workload=missing, neither built in",
        "--phases=missing, has no phase missing",
        "--faults=fire, fire",
        "--duration=30, needs the unit",
        "--write-rate=-1, write_rate must be",
        "--set=cluster.server=3, server",
        "--set=data=3, DataShape"
    })
    void namesTheCauseOfBadInput(String argument, String expectedMessage) {
        assertThatThrownBy(() -> loadWorkload(argument))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }
}
