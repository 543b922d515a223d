package io.shardfence.backup.job;

import java.time.Duration;
import java.util.function.Consumer;

/** Passes on one line of progress for each interval. */
final class ProgressNotices {
    private static final Duration INTERVAL = Duration.ofSeconds(30);

    private final Consumer<String> notices;
    private long lastNoticeNs = System.nanoTime();

    ProgressNotices(Consumer<String> notices) {
        this.notices = notices;
    }

    void reportIfDue(String line) {
        if (System.nanoTime() - lastNoticeNs >= INTERVAL.toNanos()) {
            lastNoticeNs = System.nanoTime();
            notices.accept(line);
        }
    }
}
