package io.shardfence.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.shardfence.transport.MemoryBudget;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HttpConnectionsTest {
    private static final int MIB = 1 << 20;

    private long nowMs;
    private final MemoryBudget budget = new MemoryBudget(new EmbeddedChannel().eventLoop(), 256 * MIB, warning -> {});
    private final HttpConnections connections = new HttpConnections(budget, () -> nowMs);

    private static final class FakeConnection implements HttpConnections.Connection {
        boolean answersCommand;
        boolean closed;

        @Override
        public boolean isAnsweringCommand() {
            return answersCommand;
        }

        @Override
        public void close() {
            closed = true;
        }
    }

    @Test
    void newConnectionReplacesTheOldestOneWithoutACommand() {
        List<FakeConnection> opened =
                Stream.generate(() -> openConnection(0)).limit(1_024).toList();
        opened.get(0).answersCommand = true;
        connections.recordProgress(opened.get(1), 0);

        openConnection(0);

        assertThat(opened).filteredOn(connection -> connection.closed).containsExactly(opened.get(2));
    }

    @Test
    void largeQueryWaitsForReadersThatProgressAndEvictsThoseThatStall() {
        FakeConnection reading = openConnection(20 * MIB);
        FakeConnection stalled = openConnection(20 * MIB);
        assertThat(connections.makeRoomForLargeQuery()).isFalse();

        nowMs += 1_000;
        connections.recordProgress(reading, 0);

        assertThat(connections.makeRoomForLargeQuery()).isTrue();
        assertThat(List.of(reading.closed, stalled.closed)).containsExactly(false, true);
    }

    @Test
    void heldBytesNeverExceedTheLimit() {
        FakeConnection idle = openConnection(0);
        List<FakeConnection> opened =
                Stream.generate(() -> openConnection(MIB)).limit(1_000).toList();

        assertThat(opened).filteredOn(connection -> !connection.closed).isEqualTo(opened.subList(840, 1_000));
        assertThat(idle.closed).isFalse();
        assertThat(budget.getUsedBytes()).isEqualTo(160 * MIB);
        opened.forEach(connections::remove);
        assertThat(budget.getUsedBytes()).isZero();
    }

    @Test
    void largeQueryWaitsWhileOtherClientsExhaustTheBudget() {
        budget.openAccount(() -> {}, () -> {}).addBytes(256 * MIB);

        assertThat(connections.makeRoomForLargeQuery()).isFalse();
    }

    private FakeConnection openConnection(int heldBytes) {
        FakeConnection connection = new FakeConnection();
        assertThat(connections.add(connection)).isTrue();
        connections.recordProgress(connection, heldBytes);
        return connection;
    }
}
