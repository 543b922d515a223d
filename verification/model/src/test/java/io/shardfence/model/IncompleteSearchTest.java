package io.shardfence.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IncompleteSearchTest {
    private static SearchResult searchWith(Verifier.Limits limits) {
        return new ModelChecker(Toolchain.findTools(), limits)
                .runSearches(List.of(Bounds.THREE_VOTERS.createSearch()), result -> {})
                .get(0);
    }

    @Test
    void depthLimitFailsTheSearch() {
        SearchResult result = searchWith(new Verifier.Limits(20, Verifier.Limits.DEFAULT.memoryMib()));

        assertThat(result.hasExpectedVerdict()).isFalse();
        assertThat(result.incompleteReason()).isEqualTo("max search depth too small");
    }

    @Test
    void memoryLimitFailsTheSearch() {
        SearchResult result = searchWith(new Verifier.Limits(Verifier.Limits.DEFAULT.maxDepth(), 70));

        assertThat(result.hasExpectedVerdict()).isFalse();
        assertThat(result.incompleteReason()).contains("MEMLIM");
    }

    @Test
    void stateVectorOverflowIsAnIncompleteSearchAndNoViolation() {
        VerifierOutput output = new VerifierOutput(0, """
                pan: error, VECTORSZ too small, recompile pan.c with -DVECTORSZ=N with N>2012
                pan:1: aborting (at depth 0)
                Warning: Search not completed
                State-vector 2012 byte, depth reached 0, errors: 1
                """);

        assertThat(output.findError()).isEmpty();
        assertThat(output.findIncompleteReason()).contains("VECTORSZ too small");
    }

    @Test
    void killedVerifierHasNoVerdict() {
        assertThat(new VerifierOutput(137, "Depth= 10 States= 11").findIncompleteReason())
                .hasValueSatisfying(reason -> assertThat(reason).contains("137"));
    }
}
