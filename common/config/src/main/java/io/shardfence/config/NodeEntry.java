package io.shardfence.config;

import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.NodeSummary;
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
 * @param storageMemoryMib the memory budget of the node's state store, or 0 if it follows the machine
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
        String dataDirectory,
        int storageMemoryMib) {
    static final int MAX_PORT = 65_535;

    /** Selects the budget that {@link StorageMemory} computes. A cluster file omits the field instead. */
    static final int AUTOMATIC_STORAGE_MEMORY_MIB = 0;

    static final int MIN_STORAGE_MEMORY_MIB = 16;
    static final int MAX_STORAGE_MEMORY_MIB = 1 << 20;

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
        if (storageMemoryMib != AUTOMATIC_STORAGE_MEMORY_MIB) {
            Checks.checkRange("storage_memory_mib", storageMemoryMib, MIN_STORAGE_MEMORY_MIB, MAX_STORAGE_MEMORY_MIB);
        }
    }

    /** Creates a node with the default memory budget. */
    public NodeEntry(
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
        this(
                id,
                name,
                role,
                host,
                listenHost,
                peerPort,
                httpPort,
                respPort,
                zone,
                dataDirectory,
                AUTOMATIC_STORAGE_MEMORY_MIB);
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

    /** Returns whether {@code members} has this node, and not only a successor with its name. */
    public boolean isMemberOf(List<NodeSummary> members) {
        // A coordinator that reports no ids must not make every node appear removed.
        return members.stream()
                .anyMatch(member -> member.getName().equals(name) && (member.getId() == id || member.getId() == 0));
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
