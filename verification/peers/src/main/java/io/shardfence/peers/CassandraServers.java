package io.shardfence.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/** Starts Cassandra from its Maven artifact, and manages it over JMX. A server's group is the parity of its index. */
record CassandraServers(Scenario scenario, Workspace workspace) {
    private static final int PORTS_PER_SERVER = 3;
    private static final List<String> OPENED_PACKAGES = List.of(
            "java.base/java.io",
            "java.base/java.lang",
            "java.base/java.lang.module",
            "java.base/java.lang.reflect",
            "java.base/java.nio",
            "java.base/java.util",
            "java.base/java.util.concurrent",
            "java.base/java.util.concurrent.atomic",
            "java.base/jdk.internal.loader",
            "java.base/jdk.internal.misc",
            "java.base/jdk.internal.ref",
            "java.base/jdk.internal.reflect",
            "java.base/sun.nio.ch",
            "java.management.rmi/com.sun.jmx.remote.internal.rmi",
            "java.rmi/sun.rmi.registry",
            "java.rmi/sun.rmi.server",
            "jdk.management/com.sun.management.internal");
    private static final String CONFIGURATION = """
            cluster_name: peers
            partitioner: org.apache.cassandra.dht.Murmur3Partitioner
            endpoint_snitch: GossipingPropertyFileSnitch
            storage_compatibility_mode: NONE
            auto_bootstrap: false
            num_tokens: 1
            initial_token: %d
            listen_address: %s
            rpc_address: %<s
            storage_port: %d
            native_transport_port: %d
            seed_provider:
              - class_name: org.apache.cassandra.locator.SimpleSeedProvider
                parameters: [{seeds: "%s"}]
            commitlog_sync: batch
            concurrent_writes: 128
            write_request_timeout: 30s
            read_request_timeout: 30s
            compaction_throughput: 0MiB/s
            stream_entire_sstables: true
            entire_sstable_stream_throughput_outbound: 0MiB/s
            entire_sstable_inter_dc_stream_throughput_outbound: 0MiB/s
            stream_throughput_outbound: 0MiB/s
            inter_dc_stream_throughput_outbound: 0MiB/s
            internode_compression: none
            """;

    /** Returns when every server has joined. */
    void startServers(List<String> dataCentres) throws IOException {
        Path libraries = workspace.getInstallDirectory("cassandra");
        Workspace.runProgram(
                "mvn",
                "--batch-mode",
                "--quiet",
                "--file=" + CompareCommand.getCheckout().resolve("verification/peers/cassandra/pom.xml"),
                "dependency:copy-dependencies",
                "-DoutputDirectory=" + libraries);
        for (int server = 0; server < scenario.getServerCount(); server++) {
            startServer(server, dataCentres.get(server % 2), libraries);
        }
        for (int server = 0; server < scenario.getServerCount(); server++) {
            int index = server;
            Polling.waitUntil("server " + server, () -> {
                try (JMXConnector jmx = connectJmx(index)) {
                    List<?> liveNodes =
                            (List<?>) jmx.getMBeanServerConnection().getAttribute(getService(), "LiveNodesWithPort");
                    return liveNodes.size() == scenario.getServerCount()
                            && (Boolean)
                                    jmx.getMBeanServerConnection().getAttribute(getService(), "NativeTransportRunning");
                }
            });
        }
    }

    int getClientPort(int server) {
        return getStoragePort(server) + 1;
    }

    /** Calls an operation of the storage service on all servers of {@code group} at once, and waits for it. */
    void invokeOnGroup(int group, String operation, Object... arguments) {
        String[] signature = Stream.of(arguments)
                .map(argument -> argument.getClass().getName())
                .toArray(String[]::new);
        CompletableFuture.allOf(IntStream.range(0, scenario.getServerCount())
                        .filter(server -> server % 2 == group)
                        .mapToObj(server -> CompletableFuture.runAsync(
                                () -> {
                                    try (JMXConnector jmx = connectJmx(server)) {
                                        jmx.getMBeanServerConnection()
                                                .invoke(getService(), operation, arguments, signature);
                                    } catch (IOException | JMException e) {
                                        throw new CompletionException(e);
                                    }
                                },
                                task -> new Thread(task).start()))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private void startServer(int server, String dataCentre, Path libraries) throws IOException {
        Path directory = workspace.createDirectory("server-" + server);
        // Each recipient then takes the whole ring as one range, which contains every table file.
        long token = server;
        Files.writeString(
                directory.resolve("cassandra.yaml"),
                CONFIGURATION.formatted(
                        token,
                        Workspace.HOST,
                        getStoragePort(server),
                        getClientPort(server),
                        Workspace.HOST + ":" + getStoragePort(0)));
        Files.writeString(directory.resolve("cassandra-rackdc.properties"), "dc=" + dataCentre + "\nrack=rack\n");
        Files.writeString(
                directory.resolve("logback.xml"),
                "<configuration><appender name='out' class='ch.qos.logback.core.ConsoleAppender'>"
                        + "<encoder><pattern>%d %m%n</pattern></encoder></appender>"
                        + "<root level='INFO'><appender-ref ref='out'/></root></configuration>");
        List<Object> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-Xmx4g",
                "-javaagent:" + findJamm(libraries),
                "-Djava.security.manager=allow",
                "-Dcassandra-foreground=true",
                "-Dcassandra.storagedir=" + directory,
                "-Dcassandra.jmx.local.port=" + (getStoragePort(server) + 2),
                "-Dcassandra.ring_delay_ms=5000",
                "-Dcassandra.skip_wait_for_gossip_to_settle=0",
                "-cp",
                directory + ":" + libraries + "/*"));
        OPENED_PACKAGES.forEach(name -> command.add("--add-opens=" + name + "=ALL-UNNAMED"));
        command.add("org.apache.cassandra.service.CassandraDaemon");
        workspace.startServer(directory, command);
    }

    private int getStoragePort(int server) {
        return scenario.basePort() + PORTS_PER_SERVER * server;
    }

    @SuppressWarnings("BanJNDI") // The address is that of a server that this process started.
    private JMXConnector connectJmx(int server) throws IOException {
        return JMXConnectorFactory.connect(new JMXServiceURL(
                "service:jmx:rmi:///jndi/rmi://" + Workspace.HOST + ":" + (getStoragePort(server) + 2) + "/jmxrmi"));
    }

    private static ObjectName getService() throws JMException {
        return new ObjectName("org.apache.cassandra.db:type=StorageService");
    }

    private static Path findJamm(Path libraries) throws IOException {
        try (Stream<Path> files = Files.list(libraries)) {
            return files.filter(file -> file.getFileName().toString().startsWith("jamm-"))
                    .findFirst()
                    .orElseThrow();
        }
    }
}
