package io.shardfence.api.local;

import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free ports on this machine by binding them. */
public final class Ports {
    public static final String LOOPBACK_HOST = "127.0.0.1";

    // Below Linux's ephemeral range, so that no outgoing connection takes the port of a node that is down.
    private static final int MIN_PORT = 10_000;
    private static final int MAX_PORT = 32_767;
    private static final int MAX_RANGE_ATTEMPTS = 100;

    private Ports() {}

    /** Returns the first of {@code portCount} consecutive free ports. It is random, so concurrent callers differ. */
    public static int findFreeRange(int portCount) {
        for (int attempt = 0; attempt < MAX_RANGE_ATTEMPTS; attempt++) {
            int basePort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT - portCount);
            if (IntStream.range(basePort, basePort + portCount).allMatch(port -> isFree(LOOPBACK_HOST, port))) {
                return basePort;
            }
        }
        throw new LocalClusterException(
                "found no " + portCount + " consecutive free ports from " + MIN_PORT + " to " + MAX_PORT);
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
