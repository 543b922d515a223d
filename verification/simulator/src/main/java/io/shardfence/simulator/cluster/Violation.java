package io.shardfence.simulator.cluster;

/** A broken invariant, promise or liveness bound. It ends the run. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1L;

    private final String property;

    public Violation(String property, String detail) {
        super(property + ": " + detail);
        this.property = property;
    }

    public String getProperty() {
        return property;
    }
}
