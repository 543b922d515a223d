package io.shardfence.bench.figures;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.DoubleStream;

/** Named figures in the order of their computation. A figure that is not a finite number does not apply and is left out. */
public final class Figures {
    public static final double MIB = 1 << 20;
    public static final double GIB = 1 << 30;
    /** The value of a time until an event that had not happened when the phase ended. */
    public static final String NEVER = "never";

    private static final MathContext PRECISION = new MathContext(3);

    private final Map<String, Object> values = new LinkedHashMap<>();

    public void addNumber(String name, double value) {
        if (Double.isFinite(value)) {
            values.put(name, roundNumber(value));
        }
    }

    public void addNumbers(String name, DoubleStream numbers) {
        values.put(name, numbers.mapToObj(Figures::roundNumber).toList());
    }

    /** Adds {@code seconds}, or {@link #NEVER} if it is infinite. */
    public void addDelay(String name, double seconds) {
        values.put(name, Double.isInfinite(seconds) ? NEVER : roundNumber(seconds));
    }

    public Map<String, Object> toMap() {
        return values;
    }

    private static double roundNumber(double value) {
        return BigDecimal.valueOf(value).round(PRECISION).doubleValue();
    }
}
