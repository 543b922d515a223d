package io.shardfence.server.resp;

import io.netty.channel.Channel;
import io.shardfence.transport.MemoryBudget;
import io.shardfence.transport.TurnQueue;
import java.util.function.Function;

/**
 * What the connections of one router share.
 *
 * @param transferBudget limits the large values in flight, so that each arrives well within its timeout
 */
record RouterContext(
        Keyspace keyspace,
        ServerInfo info,
        Admission admission,
        LoopMonitor monitor,
        TurnQueue turns,
        MemoryBudget memoryBudget,
        MemoryBudget transferBudget,
        CloseSearch.Schedule searchSchedule,
        ClosedConnections closedConnections,
        Function<Channel, TcpState> tcpStateReader) {}
