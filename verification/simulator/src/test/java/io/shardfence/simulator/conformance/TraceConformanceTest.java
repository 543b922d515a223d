package io.shardfence.simulator.conformance;

import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.checker.OperationType;
import io.shardfence.fakes.Commands;
import io.shardfence.model.TraceEvent;
import io.shardfence.model.TraceEvent.Kind;
import io.shardfence.model.TraceValidator;
import io.shardfence.simulator.Race;
import io.shardfence.simulator.SeededRun;
import io.shardfence.simulator.Simulation;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Spin checks that runs of the real code under seeded faults are behaviours of the model. */
class TraceConformanceTest {
    private static final long SEED_COUNT = Long.getLong("shardfence.conformance.seeds", 40);

    private static TraceValidator validator;
    private static List<SeededTrace> traces;

    private record SeededTrace(long seed, List<TraceEvent> events) {}

    @BeforeAll
    static void recordTraces() {
        validator = new TraceValidator();
        traces = Stream.concat(
                        listSeeds().stream().parallel().map(TraceConformanceTest::recordTrace),
                        Stream.of(recordExpiryOfKeptCopies()))
                .toList();
    }

    @AfterAll
    static void closeValidator() {
        validator.close();
    }

    /** The model has no step for a restore or an import, whose begin restarts the copies of a reshard. load.pml describes those. */
    private static List<Long> listSeeds() {
        return LongStream.rangeClosed(1, SEED_COUNT)
                .filter(seed -> !SeededRun.isRestoreSeed(seed))
                .boxed()
                .toList();
    }

    /** A random run seldom drops a kept copy, so any change of the product could leave the seeds without that event. */
    private static SeededTrace recordExpiryOfKeptCopies() {
        Simulation simulation = new Simulation(0, ClusterShape.createStopped(3, 2, 4, 1, 4), RuleSet.PRODUCTION, 32);
        SimulatedCluster cluster = simulation.getCluster();
        TraceRecorder recorder = TraceRecorder.attachTo(cluster);
        simulation.startCluster();
        simulation.runOperations(OperationType.SET, simulation.getAllKeys());
        cluster.getNetwork().addFilter((sender, receiver, lane, message) -> !message.hasCopyRequest());
        simulation.requireOutcome(Commands.createDrain("drain", 0), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OUTCOME_STATUS_OK);
        simulation.waitUntil("a move is open", () -> simulation.readStatus().getMovesInFlight() > 0);
        simulation.requireOutcome(Commands.createStop("stop"), OUTCOME_STATUS_OK);
        simulation.getScheduler().runFor(TimeUnit.MINUTES.toMillis(61));
        assertThat(recorder.getTrace()).extracting(TraceEvent::kind).contains(Kind.DROP_COPY);
        return new SeededTrace(0, recorder.getTrace());
    }

    private static SeededTrace recordTrace(long seed) {
        SeededRun run = new SeededRun(seed, RuleSet.PRODUCTION, TraceValidator.MAX_CHUNK_COUNT);
        run.disableRepositoryJobs();
        TraceRecorder recorder = TraceRecorder.attachTo(run.getSimulation().getCluster());
        assertThat(run.run().describeFailure()).as("failure of seed %d", seed).isEmpty();
        return new SeededTrace(seed, recorder.getTrace());
    }

    @Test
    void modelAcceptsEveryTrace() {
        List<String> rejections = traces.parallelStream()
                .flatMap(trace -> validator.findRejection(trace.events()).stream()
                        .map(rejection -> "seed " + trace.seed() + ": " + rejection))
                .toList();

        System.out.printf(
                "validated %d traces with %d events%n",
                traces.size(),
                traces.stream().mapToLong(trace -> trace.events().size()).sum());
        assertThat(rejections).isEmpty();
    }

    @Test
    void tracesContainEveryKindOfEvent() {
        assertThat(traces.stream()
                        .flatMap(trace -> trace.events().stream())
                        .map(TraceEvent::kind)
                        .distinct())
                .containsExactlyInAnyOrder(Kind.values());
    }

    /** A drain that skips the recipient is mostly harmless in a run, but is never a step of the model. */
    @Test
    void modelRejectsFaultyCodeInRunThatBreaksNoPromise() {
        assertThat(listSeeds().stream().anyMatch(seed -> {
                    SeededRun run = new SeededRun(seed, Race.ACK_BEFORE_APPLY, TraceValidator.MAX_CHUNK_COUNT);
                    TraceRecorder recorder =
                            TraceRecorder.attachTo(run.getSimulation().getCluster());
                    return run.run().describeFailure().isEmpty()
                            && validator.findRejection(recorder.getTrace()).isPresent();
                }))
                .isTrue();
    }

    @ParameterizedTest
    @EnumSource(TraceAlteration.class)
    void modelRejectsAlteredTrace(TraceAlteration alteration) {
        List<List<TraceEvent>> alteredTraces = new ArrayList<>();
        for (SeededTrace trace : traces) {
            List<TraceEvent> events = new ArrayList<>(trace.events());
            if (alteredTraces.size() < 5 && alteration.applyTo(events)) {
                alteredTraces.add(events);
            }
        }

        assertThat(alteredTraces.stream().map(validator::findRejection))
                .isNotEmpty()
                .allMatch(Optional::isPresent);
    }
}
