package io.shardfence.config;

import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import java.util.List;
import java.util.Locale;

/**
 * One node of a cluster file.
 *
 * @param host the address at which others reach the node
 * @param listenHost the address that the node binds, usually {@code host}
 * @param respPort 0 on a coordinator
 * @param zone empty if the cluster has no zones
 * @param dataDirectory absolute, or relative to the cluster file
 */
public record NodeEntry(
        int id,
        String name,
        Role role,
        String host,
        String listenHost,
        int peerPort,
        int httpPort,
        int respPort,
        String zone,
        String dataDirectory) {
    static final int MAX_PORT = 65_535;

    public NodeEntry {
        Checks.checkRange("id", id, 1, Integer.MAX_VALUE);
        Checks.checkName("name", name);
        Checks.checkHost("host", host);
        Checks.checkHost("listen_host", listenHost);
        Checks.checkRange("peer_port", peerPort, 1, MAX_PORT);
        Checks.checkRange("http_port", httpPort, 1, MAX_PORT);
        if (role == Role.SERVER) {
            Checks.checkRange("resp_port", respPort, 1, MAX_PORT);
        } else if (respPort != 0) {
            throw new ConfigException("coordinator " + name + " cannot have resp_port " + respPort);
        }
        if (!zone.isEmpty()) {
            Checks.checkName("zone", zone);
        }
        Checks.checkPath("data_directory", dataDirectory);
    }

    public NodeInfo toNodeInfo() {
        return NodeInfo.newBuilder()
                .setId(id)
                .setName(name)
                .setRole(role == Role.SERVER ? NodeRole.NODE_ROLE_SERVER : NodeRole.NODE_ROLE_COORDINATOR)
                .setHost(host)
                .setPeerPort(peerPort)
                .setHttpPort(httpPort)
                .setRespPort(respPort)
                .setZone(zone)
                .build();
    }

    public List<Integer> getPorts() {
        return role == Role.SERVER ? List.of(peerPort, httpPort, respPort) : List.of(peerPort, httpPort);
    }

    /** Returns {@code host:port}, with an IPv6 address in brackets. */
    public String formatAddress(int port) {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    /** What a node runs. */
    public enum Role {
        COORDINATOR,
        SERVER;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
