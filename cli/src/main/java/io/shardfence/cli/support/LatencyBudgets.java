package io.shardfence.cli.support;

import io.shardfence.protocol.Limits;
import java.math.BigDecimal;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses and formats a latency budget in microseconds, where 0 is {@code unlimited}. */
public final class LatencyBudgets implements ITypeConverter<Long> {
    private static final String UNLIMITED = "unlimited";

    @Override
    public Long convert(String text) {
        if (text.equals(UNLIMITED)) {
            return 0L;
        }
        double budgetUs = Durations.parseMillis(text).movePointRight(3).doubleValue();
        if (budgetUs < Limits.MIN_LATENCY_BUDGET_US || budgetUs > Limits.MAX_LATENCY_BUDGET_US) {
            throw new TypeConversionException("the latency budget must be 'unlimited' or from "
                    + formatBudget(Limits.MIN_LATENCY_BUDGET_US) + " to " + formatBudget(Limits.MAX_LATENCY_BUDGET_US)
                    + ", but is " + text);
        }
        return (long) budgetUs;
    }

    public static String formatBudget(long budgetUs) {
        return budgetUs == 0
                ? UNLIMITED
                : BigDecimal.valueOf(budgetUs, 3).stripTrailingZeros().toPlainString() + "ms";
    }
}
