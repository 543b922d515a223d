package io.shardfence.bench;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.bench.machine.MachineProbe;
import io.shardfence.bench.machine.SamplerServer;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code shardfence bench sample}. */
@Command(
        name = "sample",
        sortOptions = false,
        description =
                "Measure this machine's disk, then serve its servers' CPU, disk, link and memory counters to `bench --sampler-port`, until killed.")
final class SampleCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--cluster", required = true, paramLabel = "FILE", description = "The cluster file.")
    private Path clusterFile;

    @Option(names = "--host", required = true, description = "This machine's host in the cluster file.")
    private String host;

    @Option(names = "--port", required = true, paramLabel = "P", description = "The port for plain HTTP.")
    private int port;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help and exit.")
    boolean help;

    @Option(names = "--json", description = "Announce the port as one JSON value.")
    private boolean json;

    @Override
    public Integer call() throws InterruptedException {
        ClusterFile file = ClusterFile.load(clusterFile);
        List<NodeEntry> servers = file.getNodes(NodeEntry.Role.SERVER).stream()
                .filter(server -> server.host().equals(host))
                .toList();
        if (servers.isEmpty()) {
            throw new IllegalArgumentException(clusterFile + " has no server with the host " + host);
        }
        try (AdminClient admin = AdminClient.connect(file);
                SamplerServer server = new SamplerServer(
                        new InetSocketAddress(servers.get(0).listenHost(), port),
                        new MachineProbe(file, admin, servers))) {
            spec.commandLine()
                    .getOut()
                    .printf(Locale.ROOT, json ? "{\"port\":%d}%n" : "Serving samples on port %d.%n", server.getPort())
                    .flush();
            Thread.currentThread().join();
        }
        return 0;
    }
}
