package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.CutPageRequest;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.RowCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fake store skips every row that its marks allow it to. */
class ChangedRowsTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("key");

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final ScriptedShard donor = new ScriptedShard(0, scheduler);
    private final ScriptedShard recipient = new ScriptedShard(1, scheduler);
    private long sequence;
    private long scannedByteCount;

    @ParameterizedTest
    @CsvSource({"1,0", "1000000,1", "100,3", "1000000,0"})
    void pagesHoldEachChangedRowOnceAndSkipTheOthers(int maxBytes, int maxChunkCount) {
        setRowVersion(donor, 1);
        donor.writeRow(ScriptedShard.createWrite(++sequence, "unchanged", "x".repeat(100_000)));
        setRowVersion(donor, 2);
        List<String> keys =
                IntStream.range(0, 40).mapToObj(index -> "key" + index).toList();
        keys.forEach(this::writeRow);
        donor.restoreFromCheckpoint();

        assertThat(readKeys(donor, 2, maxBytes, maxChunkCount)).containsExactlyInAnyOrderElementsOf(keys);
        assertThat(scannedByteCount).isBetween(1L, 99_999L);
    }

    @Test
    void rowThatWasStagedBeforeTheRecipientReachedItsVersionIsAChange() {
        setRowVersion(recipient, 1);
        setRowVersion(donor, 2);
        writeRow("staged");
        donor.applyDirective(ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_COPY));
        recipient.applyDirective(ScriptedShard.createCopy(1, 0, 1, 1, MovePhase.MOVE_PHASE_COPY));
        recipient.catchUp(1, donor);
        recipient.restoreFromCheckpoint();
        recipient.rowVersion = 2;

        donor.moveAllTo(recipient, 1);

        assertThat(readKeys(recipient, 2, 1_000, 0)).containsExactly("staged");
    }

    @Test
    void changedRowWhoseVersionIsDamagedIsReported() {
        setRowVersion(donor, 2);
        donor.state.adoptChecksumMarker(
                Directive.newBuilder().setChecksumMarker(0x1234_5678_9abc_def0L).build());
        writeRow("key");
        List<String> causes = new ArrayList<>();
        donor.state.setDamageListener(causes::add);
        byte[] storeKey = StoreKeys.encodeRow(0, new RowAddress(KEY, Positions.hashKey(KEY), 0));
        byte[] stored = donor.state.store.get(storeKey).clone();
        stored["value".length() + Integer.BYTES - 1] ^= 2;
        donor.state.store.put(storeKey, stored);

        assertThat(readKeys(donor, 2, 1_000, 0)).isEmpty();
        assertThat(causes).hasSize(1);
    }

    private static void setRowVersion(ScriptedShard shard, int version) {
        shard.rowVersion = version;
        shard.applyDirective();
    }

    private void writeRow(String key) {
        donor.writeRow(ScriptedShard.createWrite(++sequence, key, "value"));
    }

    private List<String> readKeys(ScriptedShard shard, int minVersion, int maxBytes, int maxChunkCount) {
        List<String> keys = new ArrayList<>();
        List<RowCursor> cursors = new ArrayList<>(List.of(RowCursor.getDefaultInstance()));
        try (PinnedRows rows = new PinnedRows(shard.state)) {
            for (int index = 0; index < cursors.size(); index++) {
                CutPageRequest.Builder request = CutPageRequest.newBuilder()
                        .setFrom(cursors.get(index))
                        .setMinVersion(minVersion)
                        .setMaxBytes(maxBytes)
                        .setMaxChunkCount(maxChunkCount);
                rows.readPage(request.build(), (page, digest) -> {
                    page.rows().get().forEach(row -> keys.add(row.getKey().toStringUtf8()));
                    scannedByteCount += page.scannedByteCount();
                    if (page.next() != null) {
                        cursors.add(page.next());
                    }
                });
                scheduler.runFor(10_000);
            }
        }
        return keys;
    }
}
