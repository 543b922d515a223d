package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.WriteRecord;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedRecordsTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 10, 500})
    void behavesLikeATreeMap(int windowSize) {
        SplittableRandom random = new SplittableRandom(windowSize);
        SortedRecords records = new SortedRecords();
        TreeMap<Long, WriteRecord> expected = new TreeMap<>();

        for (int step = 0; step < 5_000; step++) {
            long sequence = step + random.nextLong(windowSize + 1);
            assertThat(records.findRecord(sequence)).isEqualTo(expected.get(sequence));
            if (random.nextInt(windowSize + 1) > 0) {
                WriteRecord record = WriteRecord.newBuilder()
                        .setSequence(sequence)
                        .setChunk(step)
                        .build();
                assertThat(records.putRecord(record)).isEqualTo(expected.put(sequence, record) == null);
            } else {
                while (expected.lowerKey(sequence) != null) {
                    assertThat(records.pollBelow(sequence))
                            .isEqualTo(expected.pollFirstEntry().getValue());
                }
                assertThat(records.pollBelow(sequence)).isNull();
            }
            assertThat(records.listRecords()).isEqualTo(List.copyOf(expected.values()));
        }
    }
}
