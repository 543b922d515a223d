package io.shardfence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.PositionRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class SalvageCommandTest {
    @Test
    void printedRangesExcludeTheirEndsAsThoseOfExportDo() {
        List<PositionRange> ranges = List.of(
                PositionRange.newBuilder().setStart(5).setEnd(5).build(),
                PositionRange.newBuilder().setStart(9).setEnd(-1).build());

        assertThat(SalvageCommand.formatRanges(ranges))
                .containsExactly("0000000000000005..0000000000000006", "0000000000000009..100%");
    }
}
