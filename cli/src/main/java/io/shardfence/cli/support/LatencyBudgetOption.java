package io.shardfence.cli.support;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option {@code --latency-budget}, of the cluster or of one job. */
public final class LatencyBudgetOption {
    @Option(
            names = "--latency-budget",
            paramLabel = "DURATION",
            converter = LatencyBudgets.class,
            description = "The latency that moving data may add to a write, like 5ms, or 'unlimited'. More is faster.")
    private @Nullable Long budgetUs;

    /** Returns the budget in microseconds, where 0 means no limit, if the option was given. */
    public OptionalLong findBudgetUs() {
        return budgetUs == null ? OptionalLong.empty() : OptionalLong.of(budgetUs);
    }
}
