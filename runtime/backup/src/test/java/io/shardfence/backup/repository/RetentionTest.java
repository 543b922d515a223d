package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.PruneSpec;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetentionTest {
    private static final List<String> IDS = createIds(
            "20251231T230000",
            "20260130T010000",
            "20260131T010000",
            "20260201T010000",
            "20260201T230000",
            "20260203T010000",
            "20260203T020000");

    @Test
    void eachOptionSelectsItsOwnBackups() {
        assertThat(selectIndexes(PruneSpec.newBuilder().setKeep(2))).containsExactly(5, 6);
        assertThat(selectIndexes(PruneSpec.newBuilder()
                        .setKeepWithinMs(Duration.ofHours(27).toMillis())))
                .containsExactly(4, 5, 6);
        assertThat(selectIndexes(PruneSpec.newBuilder().setKeepDaily(3))).containsExactly(2, 4, 6);
        assertThat(selectIndexes(PruneSpec.newBuilder().setKeepMonthly(2))).containsExactly(2, 6);
        assertThat(selectIndexes(PruneSpec.newBuilder().setKeepYearly(5))).containsExactly(0, 6);
    }

    @Test
    void backupIsKeptIfAnyOptionSelectsIt() {
        assertThat(selectIndexes(
                        PruneSpec.newBuilder().setKeep(2).setKeepMonthly(2).setKeepYearly(2)))
                .containsExactly(0, 2, 5, 6);
    }

    @Test
    void gapOrClockStepExpiresNoBackup() {
        PruneSpec spec = PruneSpec.newBuilder()
                .setKeepWithinMs(Duration.ofDays(2).toMillis())
                .build();
        List<String> ids = createIds(
                "20260101T010000", "20260102T010000", "20260301T010000", "20260302T010000", "20260303T020000");

        assertThat(Retention.selectBackups(ids.subList(0, 3), spec)).isEqualTo(ids.subList(0, 3));
        assertThat(Retention.selectBackups(ids.subList(0, 4), spec)).isEqualTo(ids.subList(0, 4));
        assertThat(Retention.selectBackups(ids, spec)).isEqualTo(ids.subList(2, 5));
    }

    @Test
    void backupFromAClockThatWasAheadExpiresWithItsNeighbours() {
        PruneSpec spec = PruneSpec.newBuilder()
                .setKeepWithinMs(Duration.ofDays(2).toMillis())
                .build();
        List<String> ids = createIds(
                "20260101T010000", "20270102T010000", "20260103T010000", "20260104T010000", "20260105T010000");

        assertThat(Retention.selectBackups(ids.subList(0, 4), spec)).isEqualTo(ids.subList(0, 4));
        assertThat(Retention.selectBackups(ids, spec)).isEqualTo(ids.subList(2, 5));
    }

    private static List<Integer> selectIndexes(PruneSpec.Builder spec) {
        return Retention.selectBackups(IDS, spec.build()).stream()
                .map(IDS::indexOf)
                .toList();
    }

    private static List<String> createIds(String... times) {
        return IntStream.range(0, times.length)
                .mapToObj(index -> "0000000" + index + "-" + times[index] + "Z-00000000")
                .toList();
    }
}
