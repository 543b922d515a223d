package io.shardfence.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.shardfence.checker.OperationLog;
import io.shardfence.protocol.ChunkSpace;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ValueCodecTest {
    private static ValueCodec createCodec(Workload.ValueFormat format) {
        Workload.DataShape data = new Workload.DataShape(1, 1, 100, 1024, format, false, List.of());
        return new ValueCodec(new KeySpace(data, new ChunkSpace(4), LoaderShare.ALL), data);
    }

    @ParameterizedTest
    @EnumSource(Workload.ValueFormat.class)
    void acceptsEarlierRunsValueOnlyIntactAndOnlyUnderItsRow(Workload.ValueFormat format) {
        ValueCodec earlier = createCodec(format);
        ValueCodec values = createCodec(format);
        ByteString value = earlier.encodeValue(5, 77);
        assertThat(value.size()).isEqualTo(1024);
        assertThat(values.keys().encodeKey(5)).isEqualTo(earlier.keys().encodeKey(5));
        assertThat(earlier.decodeValue(5, value)).isEqualTo(77);
        assertThat(values.decodeValue(5, value)).isEqualTo(ValueCodec.PRELOADED_VALUE_ID);
        assertThat(values.decodeValue(6, value)).isEqualTo(OperationLog.CORRUPT_VALUE);
        assertThat(values.decodeValue(5, value.substring(1))).isEqualTo(OperationLog.CORRUPT_VALUE);
        assertThat(values.decodeValue(5, ByteString.EMPTY)).isEqualTo(OperationLog.CORRUPT_VALUE);
        int insertKey = values.keys().createInsertKey();
        assertThat(values.decodeValue(insertKey, earlier.encodeValue(insertKey, 77)))
                .isEqualTo(OperationLog.CORRUPT_VALUE);
    }

    @Test
    void generatesValidJson() throws IOException {
        byte[] value = createCodec(Workload.ValueFormat.JSON).encodeValue(0, 2).toByteArray();
        assertThat(new ObjectMapper().readTree(value).get("events")).hasSizeGreaterThan(4);
    }
}
