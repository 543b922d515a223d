package io.shardfence.api.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void freeRangeIsOutsideTheEphemeralRange() {
        assertThat(Ports.findFreeRange(15, 1_024, 60_999)).isBetween(61_000, 65_521);
        assertThat(Ports.findFreeRange(15, 9_000, 65_535)).isBetween(1_024, 8_985);
        assertThatThrownBy(() -> Ports.findFreeRange(15, 1_024, 65_535)).hasMessageContaining("pass --base-port");
    }

    @Test
    void reservedRangeIsNotReturnedAgainAlthoughNothingListensOnIt() {
        int basePort = Ports.findFreeRange(15);

        assertThatThrownBy(() -> new DatagramSocket(basePort, InetAddress.getLoopbackAddress()).close())
                .isInstanceOf(BindException.class);
        // Only 16 blocks are above this ephemeral range.
        assertThat(IntStream.range(0, 6).mapToObj(index -> Ports.findFreeRange(32, 1_024, 65_023) / 32))
                .doesNotHaveDuplicates();
    }
}
