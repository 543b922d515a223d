package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.protocol.wire.Transaction;
import org.junit.jupiter.api.Test;

class EntryReadsTest {
    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final ScriptedShard shard = new ScriptedShard(0, scheduler);

    /** An idle replica would otherwise keep them until its next entry. */
    @Test
    void releaseDropsTheValues() {
        shard.writeRow(ScriptedShard.createWrite(1, "key", "value"));
        RowAddress row = RowAddress.locate(ByteString.copyFromUtf8("key"), shard.state.getSpace());
        ShardEntry.Builder entry = ShardEntry.newBuilder();
        entry.getWritesBuilder()
                .addOperationsBuilder()
                .setKind(OperationKind.OPERATION_KIND_TRANSACTION)
                .setValue(Transaction.newBuilder()
                        .addSteps(Steps.createStep(OperationKind.OPERATION_KIND_GET, row.key()))
                        .build()
                        .toByteString());
        EntryReads reads = new EntryReads(shard.state, new PrefetchBudget());
        boolean[] isReady = {false};
        reads.prefetchEntry(entry.build(), () -> isReady[0] = true);
        scheduler.waitUntil(() -> isReady[0], 10_000);
        assertThat(shard.state.rows.hasRow(shard.state.getStorageId(row), row)).isTrue();

        reads.releaseRows();

        assertThatThrownBy(() -> shard.state.rows.hasRow(shard.state.getStorageId(row), row))
                .hasMessageContaining("was not prefetched");
    }
}
