package io.shardfence.fakes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FakeDiskTest {
    private static final byte[] KEY = {1};

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final FakeDisk disk = new FakeDisk(scheduler);
    private final FakeProcess process = scheduler.createProcess();
    private final FakeLogStore log = new FakeLogStore(disk, process);
    private final FakeStateStore state = new FakeStateStore(disk, process);

    @Test
    void crashKeepsTheSyncedEntriesAndAnyPrefixOfTheRest() {
        log.append(0, 1, 1, ByteString.EMPTY);
        log.sync(() -> {});
        log.append(0, 2, 1, ByteString.EMPTY);
        log.append(0, 3, 1, ByteString.EMPTY);
        scheduler.runFor(10);

        Stream<Integer> entryCounts = Stream.generate(() -> new FakeLogStore(disk.copy(), scheduler.createProcess())
                .recover()
                .get(0)
                .terms()
                .length);

        assertThat(entryCounts.limit(100).distinct()).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void crashKeepsTheLastCheckpointOrTheRunningOne() {
        state.put(KEY, new byte[] {1});
        state.flush(() -> {});
        scheduler.runFor(100);
        state.put(KEY, new byte[] {2});
        state.flush(() -> {});
        state.put(KEY, new byte[] {3});

        Stream<Integer> values =
                Stream.generate(() -> (int) new FakeStateStore(disk.copy(), scheduler.createProcess()).get(KEY)[0]);

        assertThat(values.limit(100).distinct()).containsExactlyInAnyOrder(1, 2);
    }

    @Test
    void stalledSyncCompletesWhenTheStallIsEnded() {
        AtomicBoolean confirmed = new AtomicBoolean();
        Runnable endStall = disk.stall(60_000);
        log.sync(() -> confirmed.set(true));
        assertThat(scheduler.runUntil(confirmed::get, 1_000)).isFalse();

        endStall.run();

        assertThat(scheduler.runUntil(confirmed::get, 10)).isTrue();
    }

    @Test
    void fullDiskCrashesTheProcessInsteadOfConfirming() {
        AtomicBoolean confirmed = new AtomicBoolean();
        disk.setFull(true);
        log.sync(() -> confirmed.set(true));

        scheduler.waitUntil(process::isCrashed, 10);

        assertThat(confirmed).isFalse();
    }

    @Test
    void corruptDiskCrashesTheProcessAndPreventsARestart() {
        disk.corrupt();
        process.defer(() -> state.get(KEY));

        scheduler.waitUntil(process::isCrashed, 10);

        assertThatThrownBy(() -> new FakeLogStore(disk, scheduler.createProcess()))
                .isInstanceOf(DiskFailureException.class);
    }
}
