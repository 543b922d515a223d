package io.shardfence.api.salvage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.protocol.wire.SalvagePage;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CheckedReplicaReaderTest {
    private final List<Long> expectedIndexes = new ArrayList<>();
    private SalvagePage.Builder page = SalvagePage.newBuilder();
    private final CheckedReplicaReader reader = new CheckedReplicaReader(request -> {
        expectedIndexes.add(request.getExpectedEntry().getIndex());
        return CompletableFuture.completedFuture(
                ShardQueryReply.newBuilder().setSalvage(page).build());
    });

    @Test
    void replicaMayFallBehindButNotReachItsIndexAgainWithoutTheEntry() {
        readPage(5, false);
        readPage(7, false);
        readPage(6, true);

        assertThatThrownBy(() -> readPage(7, true)).hasMessageContaining("no longer contains entry 7");
        assertThat(expectedIndexes).containsExactly(0L, 5L, 7L, 7L);
    }

    private void readPage(long appliedIndex, boolean lacksExpectedEntry) {
        page = SalvagePage.newBuilder()
                .setAppliedIndex(appliedIndex)
                .setAppliedEntry(ShardEntryId.newBuilder().setLeadershipId(1).setIndex(appliedIndex))
                .setLacksExpectedEntry(lacksExpectedEntry);
        reader.readPage(SalvageRows.getDefaultInstance()).join();
    }
}
