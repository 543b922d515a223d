package io.shardfence.cli.backup;

import io.shardfence.cli.support.Durations;
import io.shardfence.protocol.wire.PruneSpec;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for the {@code --keep} options. A backup is kept if any of them selects it. */
final class RetentionOptions {
    @Option(names = "--keep", paramLabel = "N", description = "Keep the newest N backups of each history.")
    private @Nullable Integer keepCount;

    @Option(
            names = "--keep-within",
            paramLabel = "DURATION",
            converter = Durations.class,
            description = "Keep the backups that are at most this much older than the newest, like 35d.")
    private @Nullable Duration keepWithin;

    @Option(
            names = "--keep-daily",
            paramLabel = "N",
            description = "Keep the last backup of each of the latest N days that have one, in UTC.")
    private @Nullable Integer dayCount;

    @Option(names = "--keep-monthly", paramLabel = "N", description = "As --keep-daily, for months.")
    private @Nullable Integer monthCount;

    @Option(names = "--keep-yearly", paramLabel = "N", description = "As --keep-daily, for years.")
    private @Nullable Integer yearCount;

    boolean isPresent() {
        return Stream.of(keepCount, keepWithin, dayCount, monthCount, yearCount).anyMatch(Objects::nonNull);
    }

    PruneSpec.Builder createSpec() {
        if (!isPresent()) {
            throw new IllegalArgumentException(
                    "give --keep, --keep-within, --keep-daily, --keep-monthly or --keep-yearly");
        } else if (keepWithin != null && keepWithin.toMillis() < 1) {
            throw new IllegalArgumentException("--keep-within must be positive");
        }
        return PruneSpec.newBuilder()
                .setKeep(Math.max(1, getCount("--keep", keepCount)))
                .setKeepWithinMs(keepWithin == null ? 0 : keepWithin.toMillis())
                .setKeepDaily(getCount("--keep-daily", dayCount))
                .setKeepMonthly(getCount("--keep-monthly", monthCount))
                .setKeepYearly(getCount("--keep-yearly", yearCount));
    }

    private static int getCount(String option, @Nullable Integer count) {
        if (count != null && count < 1) {
            throw new IllegalArgumentException(option + " must be at least 1, but is " + count);
        }
        return count == null ? 0 : count;
    }
}
