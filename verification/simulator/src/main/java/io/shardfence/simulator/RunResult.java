package io.shardfence.simulator;

import io.shardfence.simulator.cluster.Violation;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The result of one seed. {@code failure} is a {@link Violation}, or an exception that the product threw. */
public record RunResult(
        long seed,
        long traceHash,
        long eventCount,
        long simulatedMs,
        int committedMoveCount,
        int operationCount,
        Map<Enum<?>, Long> probeCounts,
        @Nullable Throwable failure) {

    public Optional<String> describeFailure() {
        return Optional.ofNullable(failure)
                .map(cause -> cause instanceof Violation
                        ? cause.getMessage()
                        : "Exception: " + cause + " at "
                                + Arrays.stream(cause.getStackTrace()).limit(8).toList());
    }
}
