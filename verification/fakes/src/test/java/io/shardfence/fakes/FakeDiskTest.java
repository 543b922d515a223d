package io.shardfence.fakes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.wire.TableFile;
import java.util.ArrayList;
import java.util.List;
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
    void crashKeepsTheLastFlushOrALaterBatch() {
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
        disk.setCapacity(0);
        log.sync(() -> confirmed.set(true));

        scheduler.waitUntil(process::isCrashed, 10);

        assertThat(confirmed).isFalse();
    }

    @Test
    void fillingDiskRefusesTablesThenGrowthThenFlushesAndRecoversAfterADeletion() {
        disk.setCapacity(1_000);
        log.append(0, 1, 1, ByteString.copyFrom(new byte[100]));
        TableFile table = state.getTableFiles().addExport(ByteString.copyFrom(new byte[100]));
        state.getTableFiles().receiveExport(table);
        assertThat(state.getTableFiles().hasSpace(table, false)).isTrue();

        growStateTo(900);
        assertThat(state.getTableFiles().hasSpace(table, false)).isFalse();
        assertThat(state.isDiskNearlyFull()).isFalse();
        growStateTo(960);
        assertThat(state.isDiskNearlyFull()).isTrue();
        assertThat(state.isWriteStalled()).isFalse();
        growStateTo(1_000);
        AtomicBoolean durable = new AtomicBoolean();
        state.flush(() -> durable.set(true));
        assertThat(scheduler.runUntil(durable::get, 1_000)).isFalse();

        state.deleteRange(KEY, new byte[] {2});
        state.commit();

        assertThat(state.isWriteStalled()).as("the space is not back at once").isTrue();
        scheduler.waitUntil(durable::get, 3_000);
        assertThat(state.isDiskNearlyFull()).isFalse();
    }

    @Test
    void crashMayKeepAnIngestionWithoutItsBatch() {
        state.put(KEY, KEY);
        KeyRange range = KeyRange.createClosed(KEY, KEY);
        byte[] newKey = {2};
        state.openSnapshot(range).exportTable(List.of(range), 1, newKey, 100, export -> {
            state.getTableFiles().receiveExport(export.table());
            state.ingestTable(export.table().getId(), null, succeeded -> {});
        });
        scheduler.waitUntil(() -> state.get(newKey) != null, 100);

        Stream<String> contents = Stream.generate(() -> new FakeStateStore(disk.copy(), scheduler.createProcess()))
                .map(store -> store.getKeyCount() + " " + (store.get(newKey) != null));

        assertThat(contents.limit(100).distinct()).containsExactlyInAnyOrder("0 false", "1 true");
    }

    @Test
    void corruptRangeIsReportedUntilItIsDeleted() {
        KeyRange range = new KeyRange(KEY, new byte[] {2});
        List<Object> events = new ArrayList<>();
        state.setCorruptionListener(events::add);
        disk.corruptRange(range);

        state.read(List.of(KEY), Long.MAX_VALUE, values -> events.add("first read"));
        scheduler.runFor(100);
        state.deleteRange(range.start(), range.end());
        state.read(List.of(KEY), Long.MAX_VALUE, values -> events.add("second read"));
        scheduler.runFor(100);

        assertThat(events).containsExactly(range, "second read");
    }

    private void growStateTo(long usedByteCount) {
        state.put(
                new byte[] {1, (byte) state.getKeyCount()},
                new byte[(int) (usedByteCount - disk.getUsedByteCount() - 2)]);
        state.commit();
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
