package io.shardfence.server;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.CredentialsGenerator;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.storage.table.DiskTableFiles;
import io.shardfence.transfer.FetchListener;
import io.shardfence.transfer.Pacer;
import io.shardfence.transfer.TableTransfers;
import io.shardfence.transport.EventLoopRuntime;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Sends files from a donor through a chain of three replicas over loopback, and prints the CPU time for each GiB that one
 * replica receives. Arguments: an empty directory, the first of four ports, "tls" or "plain", and MiB/s (0: unlimited).
 */
public final class TransferBenchmark {
    private static final int CHAIN_LENGTH = 4;
    private static final int FILE_BYTES = 16 << 20;
    private static final int CONCURRENT_FILE_COUNT = 4;
    private static final int ROUNDS_PER_REPORT = 16;
    private static final int REPORT_COUNT = 4;

    private record Node(EventLoopRuntime runtime, DiskTableFiles files, TableTransfers transfers) {}

    private TransferBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        ClusterFile file = createCluster(directory, Integer.parseInt(arguments[1]), arguments[2].equals("tls"));
        List<Node> nodes = file.nodes().stream()
                .map(entry -> startNode(file, entry, Long.parseLong(arguments[3]) << 20))
                .toList();
        List<TableFile> tables = new ArrayList<>();
        for (int index = 0; index < CONCURRENT_FILE_COUNT; index++) {
            tables.add(createTable(nodes.get(0)));
        }
        double receivedGib = (CHAIN_LENGTH - 1.0) * ROUNDS_PER_REPORT * CONCURRENT_FILE_COUNT * FILE_BYTES / (1 << 30);
        for (int report = 0; report < REPORT_COUNT; report++) {
            Map<String, Double> before = measureUsage();
            long startNs = System.nanoTime();
            for (int round = 0; round < ROUNDS_PER_REPORT; round++) {
                transferTables(nodes, tables);
            }
            System.out.printf("%.0f MiB/s;", receivedGib / (CHAIN_LENGTH - 1) * 1024e9 / (System.nanoTime() - startNs));
            measureUsage()
                    .forEach((name, value) -> System.out.printf(
                            " %s %.2f", name, (value - before.getOrDefault(name, 0.0)) / receivedGib));
            System.out.println();
        }
    }

    private static ClusterFile createCluster(Path directory, int firstPort, boolean tls) {
        ClusterFileBuilder builder = new ClusterFileBuilder(directory.resolve("cluster.yaml"))
                .addNode(NodeEntry.Role.COORDINATOR, "127.0.0.1", "", firstPort, 1, 0);
        for (int index = 1; index < CHAIN_LENGTH; index++) {
            builder.addNode(NodeEntry.Role.SERVER, "127.0.0.1", "", firstPort + index, 2 * index, 2 * index + 1);
        }
        ClusterFile file =
                builder.setCredentialsDirectory(tls ? "credentials" : null).build();
        if (tls) {
            CredentialsGenerator.createCredentials(file);
        }
        return file;
    }

    private static Node startNode(ClusterFile file, NodeEntry entry, long rateLimit) {
        EventLoopRuntime runtime = EventLoopRuntime.createNode(file, entry, Throwable::printStackTrace);
        DiskTableFiles files = new DiskTableFiles(file.getDataDirectory(entry), runtime, () -> 0);
        Environment env = runtime.getEnvironment();
        TableTransfers transfers = runtime.callOnEventLoop(() -> {
            Pacer pacer = new Pacer(env.scheduler());
            pacer.start();
            pacer.setRateLimit(rateLimit);
            return new TableTransfers(env, files, pacer, List::of);
        });
        runtime.execute(transfers::start);
        runtime.addEndpoint((peer, message) -> transfers.onMessage(peer, message.getTransfer()));
        runtime.listenForPeers("127.0.0.1", entry.peerPort());
        return new Node(runtime, files, transfers);
    }

    private static TableFile createTable(Node donor) throws IOException {
        byte[] bytes = new byte[FILE_BYTES];
        new Random().nextBytes(bytes);
        long id = donor.files().generateId();
        Files.write(donor.files().getPath(id), bytes);
        TableFile table = donor.files().describeFile(id);
        donor.runtime().execute(() -> donor.files().register(table));
        return table;
    }

    private static void transferTables(List<Node> nodes, List<TableFile> tables) {
        List<Completion> completions = new ArrayList<>();
        for (int index = 1; index < CHAIN_LENGTH; index++) {
            Node node = nodes.get(index);
            List<Integer> sources =
                    IntStream.iterate(index, id -> id > 0, id -> id - 1).boxed().toList();
            for (TableFile table : tables) {
                Completion completion = new Completion();
                completions.add(completion);
                node.runtime().execute(() -> node.transfers().fetchTable(table, sources, completion));
            }
        }
        completions.forEach(Completion::join);
        for (Node node : nodes.subList(1, CHAIN_LENGTH)) {
            node.runtime().callOnEventLoop(() -> {
                tables.forEach(table -> node.files().delete(table.getId()));
                return null;
            });
        }
    }

    /** Returns CPU-seconds for each kind of thread and for the process, and the GiB allocated on the heap. */
    private static Map<String, Double> measureUsage() {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        Map<String, Double> usage = new TreeMap<>();
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().startsWith("shardfence-")) {
                String name = thread.getName().replaceAll("^shardfence-|-\\d+", "");
                usage.merge(name, threads.getThreadCpuTime(thread.getId()) / 1e9, Double::sum);
                usage.merge("allocated", threads.getThreadAllocatedBytes(thread.getId()) / 0x1p30, Double::sum);
            }
        }
        usage.put(
                "process",
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3);
        return usage;
    }

    private static final class Completion extends CompletableFuture<Void> implements FetchListener {
        @Override
        public void onFetched() {
            complete(null);
        }

        @Override
        public void onUnavailable() {
            completeExceptionally(new IOException("the file is unavailable"));
        }

        @Override
        public void onNoSpace() {
            completeExceptionally(new IOException("the disk is full"));
        }
    }
}
