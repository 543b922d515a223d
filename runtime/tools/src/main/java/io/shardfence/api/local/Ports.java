package io.shardfence.api.local;

import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free ports on this machine by binding them. */
public final class Ports {
    public static final String LOOPBACK_HOST = "127.0.0.1";

    private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int MIN_PORT = 1_024;
    /** Lower ports are the defaults of other services, and browsers refuse some of them. */
    private static final int MIN_PREFERRED_PORT = 10_081;

    private static final int MAX_PORT = 65_535;
    private static final int MAX_RANGE_ATTEMPTS = 100;

    /** A reservation covers whole blocks, so its last one usually has room for added nodes. */
    private static final int BLOCK_PORT_COUNT = 32;

    private static final int MAX_RESERVATION_COUNT = 8;
    /** Oldest first. A UDP socket on a block's first port excludes other callers, and leaves the TCP ports free. */
    private static final Deque<List<DatagramSocket>> RESERVATIONS = new ArrayDeque<>();

    private Ports() {}

    /**
     * Returns the first of {@code portCount} consecutive free ports. No other caller on this machine gets them until this
     * process has exited, or has reserved {@link #MAX_RESERVATION_COUNT} newer ranges. The ports
     * are not ephemeral, so no outgoing connection takes the port of a node that is down.
     */
    public static int findFreeRange(int portCount) {
        try {
            // Files.readString reads one byte first, and a sysctl file returns nothing at a later offset.
            String[] bounds = Files.readAllLines(EPHEMERAL_RANGE_FILE).get(0).split("\\s+", -1);
            return findFreeRange(portCount, Integer.parseInt(bounds[0]), Integer.parseInt(bounds[1]));
        } catch (IOException e) {
            throw new LocalClusterException("cannot read " + EPHEMERAL_RANGE_FILE + "; pass --base-port", e);
        }
    }

    static synchronized int findFreeRange(int portCount, int minEphemeralPort, int maxEphemeralPort) {
        for (int minPort : new int[] {MIN_PREFERRED_PORT, MIN_PORT}) {
            int[] basePorts = IntStream.rangeClosed(minPort, MAX_PORT - portCount + 1)
                    .filter(port -> port % BLOCK_PORT_COUNT == 0)
                    .filter(port -> port + portCount <= minEphemeralPort || port > maxEphemeralPort)
                    .toArray();
            for (int attempt = 0; attempt < MAX_RANGE_ATTEMPTS && basePorts.length > 0; attempt++) {
                int basePort = basePorts[ThreadLocalRandom.current().nextInt(basePorts.length)];
                if (reserveRange(basePort, portCount)) {
                    return basePort;
                }
            }
        }
        throw new LocalClusterException("found no " + portCount + " consecutive free ports outside the ephemeral range "
                + minEphemeralPort + " to " + maxEphemeralPort + "; pass --base-port");
    }

    static OptionalInt findBusyPort(NodeEntry node) {
        return node.getPorts().stream()
                .mapToInt(Integer::intValue)
                .filter(port -> !isFree(node.listenHost(), port))
                .findFirst();
    }

    /** It probes only reserved ports, because a probe would make another caller's node fail to bind. */
    private static boolean reserveRange(int basePort, int portCount) {
        List<DatagramSocket> sockets = new ArrayList<>();
        try {
            for (int port = basePort; port < basePort + portCount; port += BLOCK_PORT_COUNT) {
                sockets.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            }
            if (IntStream.range(basePort, basePort + portCount).allMatch(port -> isFree(LOOPBACK_HOST, port))) {
                RESERVATIONS.add(sockets);
                if (RESERVATIONS.size() > MAX_RESERVATION_COUNT) {
                    RESERVATIONS.remove().forEach(DatagramSocket::close);
                }
                return true;
            }
        } catch (SocketException e) {
            // Another caller has reserved one of the blocks.
        }
        sockets.forEach(DatagramSocket::close);
        return false;
    }

    private static boolean isFree(String host, int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(host, port));
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
