package io.shardfence.transport;

import io.netty.channel.ChannelFuture;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.HelloFields.Kind;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets one process at a time be connected as a node. If a second one connects, the node's listed address decides: the process that
 * answers there stays, and the other is told to exit. See journal/bugs/clone-1.md.
 */
final class ProcessArbiter {
    private static final long PROBE_TIMEOUT_MS = 1_000;

    private final PeerNetwork network;
    private final int nodeId;

    /** The established connections, all of which are with {@link #acceptedProcess}. */
    private final List<Connection> connections = new ArrayList<>();

    private ProcessId acceptedProcess = ProcessId.NONE;

    ProcessArbiter(PeerNetwork network, int nodeId) {
        this.network = network;
        this.nodeId = nodeId;
    }

    /** Decides the reply to the hello of {@code process}, within the call unless it must ask the listed address. */
    void checkProcess(ProcessId process, Consumer<Kind> onDecision) {
        if (isUncontested(process)) {
            onDecision.accept(Kind.KIND_NORMAL);
        } else {
            network.getAddressBook().resolveAddress(nodeId, new Probe(process, onDecision)::connect);
        }
    }

    /** Closes the connections of any other process. That of {@code hello} was accepted, or has answered at the listed address. */
    void addConnection(Connection connection, Hello hello) {
        if (!hello.process().equals(acceptedProcess)) {
            acceptedProcess = hello.process();
            List.copyOf(connections).forEach(Connection::close);
        }
        connections.add(connection);
    }

    void removeConnection(Connection connection) {
        connections.remove(connection);
    }

    private boolean isUncontested(ProcessId process) {
        return process.equals(acceptedProcess) || (connections.isEmpty() && !process.hasSoleReplicas());
    }

    /** Asks the listed address. It begins after the hello of {@code newProcess}, so it cannot meet a predecessor of that process. */
    final class Probe {
        private final ProcessId newProcess;
        private final Consumer<Kind> onDecision;
        private final Scheduler.Cancellable timer;
        private @Nullable Connection connection;
        private boolean finished;

        private Probe(ProcessId newProcess, Consumer<Kind> onDecision) {
            this.newProcess = newProcess;
            this.onDecision = onDecision;
            timer = network.getScheduler().schedule(PROBE_TIMEOUT_MS, () -> onResult(null));
        }

        /** {@code listedProcess} is null if the node does not answer at its listed address. Only the first call counts. */
        void onResult(@Nullable ProcessId listedProcess) {
            if (finished) {
                return;
            }
            finished = true;
            timer.cancel();
            if (connection != null) {
                connection.close();
            }
            if (listedProcess != null) {
                onDecision.accept(listedProcess.equals(newProcess) ? Kind.KIND_NORMAL : Kind.KIND_DUPLICATE);
            } else if (newProcess.hasSoleReplicas()) {
                // The silent original may only be cut off, and its return would undo what a copy had acknowledged.
                onDecision.accept(Kind.KIND_RETRY);
            } else {
                // The same address shows a restart beside half-open connections. A moved node waits until those time
                // out.
                boolean isRestart = newProcess.addressHash() == acceptedProcess.addressHash();
                onDecision.accept(isRestart || isUncontested(newProcess) ? Kind.KIND_NORMAL : Kind.KIND_RETRY);
            }
        }

        @SuppressWarnings("FutureReturnValueIgnored") // The listener handles the result.
        private void connect(@Nullable InetSocketAddress address) {
            if (address == null) {
                onResult(null);
                return;
            }
            ChannelFuture future = network.openChannel(address);
            future.addListener(done -> network.getScheduler().runLogic(() -> {
                if (done.isSuccess() && !finished) {
                    connection = network.attachProbe(future.channel(), nodeId, this);
                } else {
                    future.channel().close();
                    onResult(null);
                }
            }));
        }
    }
}
