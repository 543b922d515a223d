package io.shardfence.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkTimeoutTest {
    private final TestConnection connection = new TestConnection(1, null);

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "no acknowledgment for the timeout, true, 1600, 3000, false",
        "a shorter outage, true, 1500, 2900, true",
        "a client that does not read and answers each retransmission, true, 6000, 6000, true",
        "the answer to a retransmission is on its way, true, 1, 6000, true",
        "a closed receive window, false, 9000, 6000, true"
    })
    void connectionClosesOnlyIfItsOutputGetsNoAnswer(
            String description, boolean isUnacknowledged, long outputAgeMs, long acknowledgmentAgeMs, boolean isOpen) {
        connection.tcpState = new TcpState(true, 100, true, false, 0, 0, 0, 0);
        connection.runCommand("PING");
        connection.runLoop(LinkTimeout.TIMEOUT_MS);

        connection.tcpState = new TcpState(true, 100, isUnacknowledged, true, outputAgeMs, acknowledgmentAgeMs, 0, 0);
        connection.runLoop(2 * LinkTimeout.CHECK_INTERVAL_MS);

        assertThat(connection.channel.isOpen()).isEqualTo(isOpen);
    }
}
