package io.shardfence.fakes;

/** Marks the assertion of a deterministic test that an open bug breaks. See verification/regressions/README.md. */
public final class KnownBugs {
    private KnownBugs() {}

    /** Requires {@code assertion} to fail. The setup belongs outside it, so that a failure of the setup fails the test. */
    public static void expectFailure(String bugId, Runnable assertion) {
        try {
            assertion.run();
        } catch (AssertionError expected) {
            return;
        }
        throw new AssertionError(
                bugId + " did not show; if it is fixed, call the assertion directly and delete its row in README.md");
    }
}
