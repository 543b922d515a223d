package io.shardfence.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.FailedLogin;
import io.shardfence.transport.auth.Authenticator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailedLoginReporterTest {
    @Test
    void continuousFailuresWriteFewRecordsThatCountThemAll() {
        FakeScheduler scheduler = new FakeScheduler(1);
        Authenticator authenticator = new Authenticator(() -> 0);
        List<Command> records = new ArrayList<>();
        new FailedLoginReporter(scheduler, "server-1", authenticator.getFailedLogins(), (record, onRecorded) -> {
                    records.add(record);
                    onRecorded.run();
                })
                .reportFailures();

        long failureCount = 4 * FailedLoginReporter.RECORD_INTERVAL_MS / 1_000;
        for (long index = 0; index < failureCount; index++) {
            authenticator.authenticatePassword(Authenticator.Protocol.HTTP, null, new byte[0], "host-" + index);
            scheduler.runFor(1_000);
        }
        scheduler.runFor(FailedLoginReporter.RECORD_INTERVAL_MS);

        assertThat(records.size())
                .isBetween(FailedLoginReporter.MAX_BURST_RECORD_COUNT, FailedLoginReporter.MAX_BURST_RECORD_COUNT + 5);
        assertThat(records.stream()
                        .flatMap(record -> record.getFailedLogins().getFailedLoginsList().stream())
                        .mapToLong(FailedLogin::getCount)
                        .sum())
                .isEqualTo(failureCount);
    }
}
