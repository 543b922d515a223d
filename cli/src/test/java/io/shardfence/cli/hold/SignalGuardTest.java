package io.shardfence.cli.hold;

import io.shardfence.cli.fixture.TestCluster;
import java.lang.ref.WeakReference;
import org.junit.jupiter.api.Test;

class SignalGuardTest {
    @Test
    void closedGuardIsNotRetainedByAShutdownHook() throws Exception {
        WeakReference<SignalGuard> reference = createClosedGuard();

        TestCluster.waitUntil("the guard is garbage collected", () -> {
            System.gc();
            return reference.refersTo(null);
        });
    }

    private static WeakReference<SignalGuard> createClosedGuard() {
        try (SignalGuard guard = new SignalGuard()) {
            return new WeakReference<>(guard);
        }
    }
}
