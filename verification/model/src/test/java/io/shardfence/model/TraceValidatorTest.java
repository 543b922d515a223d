package io.shardfence.model;

import static io.shardfence.model.TraceEvent.Kind.APPLY_DIRECTIVE;
import static io.shardfence.model.TraceEvent.Kind.BEGIN_TERM;
import static io.shardfence.model.TraceEvent.Kind.INITIALIZE;
import static io.shardfence.model.TraceEvent.Kind.LIST_COPY;
import static io.shardfence.model.TraceEvent.Kind.LIST_MOVE;
import static io.shardfence.model.TraceEvent.Kind.OPEN_MOVE_WITH_COPY;
import static io.shardfence.model.TraceEvent.Kind.STOP;
import static io.shardfence.model.TraceEvent.Kind.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class TraceValidatorTest {
    private static final List<TraceEvent> FROZEN_MOVE = List.of(
            TraceEvent.of(INITIALIZE, 0, 0b01, 0b11),
            TraceEvent.of(INITIALIZE, 1, 0b10, 0b11),
            TraceEvent.of(BEGIN_TERM, 1),
            TraceEvent.of(OPEN_MOVE_WITH_COPY, 0b01, 0, 1, TraceEvent.NO_JOB),
            TraceEvent.of(LIST_COPY, 0),
            TraceEvent.of(LIST_MOVE, 0, TraceEvent.FROZEN),
            TraceEvent.of(APPLY_DIRECTIVE, 0, 1, 2));

    private static TraceValidator validator;

    @BeforeAll
    static void compileValidator() {
        validator = new TraceValidator();
    }

    @AfterAll
    static void closeValidator() {
        validator.close();
    }

    private static Optional<TraceValidator.Rejection> validateAfterFreeze(TraceEvent... events) {
        return validator.findRejection(
                Stream.concat(FROZEN_MOVE.stream(), Stream.of(events)).toList());
    }

    @Test
    void acceptsWriteAfterStopHasEndedTheFreeze() {
        assertThat(validateAfterFreeze(
                        TraceEvent.of(STOP, 0), TraceEvent.of(APPLY_DIRECTIVE, 0, 1, 3), TraceEvent.of(WRITE, 0, 0)))
                .isEmpty();
    }

    @Test
    void rejectsWriteToFrozenChunk() {
        assertThat(validateAfterFreeze(TraceEvent.of(WRITE, 0, 0))).hasValueSatisfying(rejection -> {
            assertThat(rejection.eventIndex()).isEqualTo(FROZEN_MOVE.size());
            assertThat(rejection.reason()).isEqualTo("GuardIsFalse");
        });
    }

    @Test
    void rejectsListThatTheCoordinatorNeverHadInThatTerm() {
        assertThat(validateAfterFreeze(TraceEvent.of(BEGIN_TERM, 2), TraceEvent.of(APPLY_DIRECTIVE, 0, 2, 1)))
                .isPresent();
    }

    @Test
    void rejectsIndexBeyondTheArrays() {
        assertThat(validateAfterFreeze(TraceEvent.of(STOP, 100_000)))
                .hasValueSatisfying(rejection -> assertThat(rejection.reason()).contains("invalid array index"));
    }

    @Test
    void refusesEmptyTrace() {
        assertThatIllegalArgumentException().isThrownBy(() -> validator.findRejection(List.of()));
    }
}
