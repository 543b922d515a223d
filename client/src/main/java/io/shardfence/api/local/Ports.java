package io.shardfence.api.local;

import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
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

    private Ports() {}

    /**
     * Returns the first of {@code portCount} consecutive free ports. It is random, so concurrent callers differ. The ports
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

    static int findFreeRange(int portCount, int minEphemeralPort, int maxEphemeralPort) {
        for (int minPort : new int[] {MIN_PREFERRED_PORT, MIN_PORT}) {
            int[] basePorts = IntStream.rangeClosed(minPort, MAX_PORT - portCount + 1)
                    .filter(port -> port + portCount <= minEphemeralPort || port > maxEphemeralPort)
                    .toArray();
            for (int attempt = 0; attempt < MAX_RANGE_ATTEMPTS && basePorts.length > 0; attempt++) {
                int basePort = basePorts[ThreadLocalRandom.current().nextInt(basePorts.length)];
                if (IntStream.range(basePort, basePort + portCount).allMatch(port -> isFree(LOOPBACK_HOST, port))) {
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
