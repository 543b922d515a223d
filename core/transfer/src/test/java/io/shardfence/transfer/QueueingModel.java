package io.shardfence.transfer;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.TableFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The real transfers and pacers on machines whose links, disks and processors are queues that users' writes share. Files
 * flow from a donor through {@link #RELAY} to {@link #FOLLOWER}, whose log a write needs. Its leader is the relay, or a node
 * without background work.
 */
final class QueueingModel {
    static final double MIB = 1 << 20;
    static final int DONOR = 1;
    static final int RELAY = 2;
    static final int FOLLOWER = 3;
    static final int BYSTANDER = 4;

    private static final int FILE_BYTES = 16 << 20;
    private static final int WRITER_THREAD_COUNT = 3;
    private static final int WRITE_BYTES = 1_100;
    private static final ByteString ZEROS = ByteString.copyFrom(new byte[Limits.MAX_PIECE_BYTES]);

    final FakeScheduler scheduler;
    final Settings settings;

    private final SplittableRandom random;
    private final List<Node> nodes;
    /** The latency in microseconds of each write, by the second in which it began. */
    private final TreeMap<Long, List<Long>> latencies = new TreeMap<>();

    private final List<Fetch> fetches = new ArrayList<>();
    private long lastTableId;

    /** By default, like the machines of the dense workload. A test may change a field while the model runs. */
    static final class Settings {
        double linkRate = 165 * MIB;
        double diskRate = 1_000 * MIB;
        /** The bytes per second that would take all of the processor that also serves writes. */
        double processorRate = 2_000 * MIB;

        double oneWayDelayUs = 600;
        /** The mean of an exponential delay that each message gets. */
        double jitterUs = 700;

        /** For half of each second, a transfer's message waits this long for a thread. */
        long threadDelayUs;

        double syncUs = 200;
        /** The mean of an exponential delay that each write gets, for all that the model omits. */
        double otherDelayUs = 2_500;

        double writesPerSecond = 1_000;
        /** Each byte written stalls the disk for {@link #stallUs} with this probability. */
        double stallProbability;

        double stallUs = 40_000;
        int concurrentFileCount = 4;
        int leader = RELAY;
        long wallClockSkewUs;

        double getLimit() {
            return Math.min(linkRate, Math.min(diskRate, processorRate));
        }
    }

    QueueingModel(long seed, Settings settings) {
        this.settings = settings;
        scheduler = new FakeScheduler(seed);
        random = scheduler.createRandom();
        nodes = IntStream.rangeClosed(DONOR, BYSTANDER).mapToObj(Node::new).toList();
        scheduleWrite();
    }

    Node getNode(int id) {
        return nodes.get(id - 1);
    }

    void startTransfers() {
        IntStream.range(0, settings.concurrentFileCount).forEach(unused -> transferNextFile());
    }

    void startWrites(double writesPerSecond) {
        settings.writesPerSecond = writesPerSecond;
        scheduleWrite();
    }

    void stopTransfers() {
        fetches.forEach(Fetch::cancel);
        fetches.clear();
    }

    /** Returns the p99 of the writes that began from {@code startS} until before {@code endS}. */
    double computeP99Ms(long startS, long endS) {
        long[] sorted = latencies.subMap(startS, endS).values().stream()
                .flatMap(List::stream)
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        return sorted.length == 0 ? Double.NaN : sorted[(int) (0.99 * sorted.length)] / 1e3;
    }

    private void transferNextFile() {
        TableFile table = TableFile.newBuilder()
                .setId(++lastTableId)
                .setByteCount(FILE_BYTES)
                .build();
        getNode(DONOR).files.register(table);
        fetchTable(RELAY, table, List.of(DONOR), () -> {});
        fetchTable(FOLLOWER, table, List.of(RELAY, DONOR), () -> {
            nodes.forEach(node -> node.files.delete(table.getId()));
            transferNextFile();
        });
    }

    private void fetchTable(int node, TableFile table, List<Integer> sources, Runnable onFetched) {
        fetches.add(getNode(node).transfers.fetchTable(table, sources, new FetchListener() {
            @Override
            public void onFetched() {
                onFetched.run();
            }

            @Override
            public void onUnavailable() {
                throw new AssertionError("the file is unavailable at node " + node);
            }

            @Override
            public void onNoSpace() {
                throw new AssertionError("node " + node + " has no space");
            }
        }));
    }

    private void scheduleWrite() {
        if (settings.writesPerSecond > 0) {
            scheduler.scheduleUs(drawDelayUs(1e6 / settings.writesPerSecond), () -> {
                scheduleWrite();
                runWrite(getNode(settings.leader), getNode(FOLLOWER));
            });
        }
    }

    private void runWrite(Node leader, Node follower) {
        long startUs = scheduler.getNowUs();
        long startMs = leader.process.getNowMs();
        Runnable reply = () -> scheduler.scheduleUs(drawDelayUs(settings.otherDelayUs), () -> {
            leader.pacer.recordLatency(LatencyKind.WRITE, leader.process.getNowMs() - startMs);
            latencies
                    .computeIfAbsent(startUs / 1_000_000, unused -> new ArrayList<>())
                    .add(scheduler.getNowUs() - startUs);
        });
        leader.transmit(follower, WRITE_BYTES, () -> follower.syncLog(() -> follower.transmit(leader, 50, reply)));
    }

    private long drawDelayUs(double meanUs) {
        return (long) (meanUs * random.nextExponential());
    }

    final class Node implements Network {
        final int id;
        final FakeProcess process = scheduler.createProcess();
        final FifoResource disk = new FifoResource(scheduler);
        final Files files = new Files();
        final Pacer pacer = new Pacer(process);
        final TableTransfers transfers;

        private final FifoResource processor = new FifoResource(scheduler);
        private final FifoResource uplink = new FifoResource(scheduler);

        Node(int id) {
            this.id = id;
            process.setWallClockOffsetUs(id * settings.wallClockSkewUs);
            Environment env = new Environment(id, process, this, process.getRandom(), Tracer.NONE);
            transfers = new TableTransfers(env, files, pacer, () -> List.of(FOLLOWER));
            pacer.start();
            transfers.start();
        }

        @Override
        public void send(int peer, Lane lane, Envelope message) {
            Node receiver = getNode(peer);
            long threadDelayUs = scheduler.getNowMs() % 1_000 < 500 ? settings.threadDelayUs : 0;
            transmit(
                    receiver,
                    message.getSerializedSize(),
                    () -> scheduler.scheduleUs(
                            threadDelayUs, () -> receiver.transfers.onMessage(id, message.getTransfer())));
        }

        @Override
        public void setNodes(List<NodeInfo> newNodes) {}

        void transmit(Node receiver, int byteCount, Runnable onArrival) {
            uplink.submitJob(
                    byteCount * 1e6 / settings.linkRate,
                    () -> scheduler.scheduleUs(
                            (long) settings.oneWayDelayUs + drawDelayUs(settings.jitterUs), onArrival));
        }

        void syncLog(Runnable onDurable) {
            long startMs = process.getNowMs();
            processor.submitJob(
                    50,
                    () -> disk.submitJob(
                            WRITE_BYTES * 1e6 / settings.diskRate,
                            () -> scheduler.scheduleUs((long) settings.syncUs, () -> {
                                pacer.recordLatency(LatencyKind.LOG_SYNC, process.getNowMs() - startMs);
                                onDurable.run();
                            })));
        }

        /** Stores no bytes. */
        final class Files extends TableFiles {
            long writtenByteCount;

            private final ArrayDeque<Runnable> appends = new ArrayDeque<>();
            private int idleWriterCount = WRITER_THREAD_COUNT;

            @Override
            protected long getAvailableByteCount() {
                return Long.MAX_VALUE;
            }

            @Override
            protected void appendBytes(long tableId, ByteString piece, Consumer<Boolean> onResult) {
                boolean stalls = random.nextDouble() < settings.stallProbability * piece.size();
                double diskUs = piece.size() * 1e6 / settings.diskRate + (stalls ? settings.stallUs : 0);
                appends.add(() -> processor.submitJob(
                        piece.size() * 1e6 / settings.processorRate,
                        () -> disk.submitJob(diskUs, () -> {
                            writtenByteCount += piece.size();
                            idleWriterCount++;
                            onResult.accept(true);
                            startAppend();
                        })));
                startAppend();
            }

            private void startAppend() {
                if (idleWriterCount > 0 && !appends.isEmpty()) {
                    idleWriterCount--;
                    appends.remove().run();
                }
            }

            @Override
            protected void readBytes(long tableId, long offset, int byteCount, Consumer<ByteString> onPiece) {
                process.scheduleUs(300, () -> onPiece.accept(ZEROS.substring(0, byteCount)));
            }

            @Override
            protected void computeChecksum(long tableId, Consumer<TableFile> onResult) {
                process.defer(() -> onResult.accept(TableFile.newBuilder()
                        .setId(tableId)
                        .setByteCount(FILE_BYTES)
                        .build()));
            }

            @Override
            protected void deleteFile(long tableId) {}
        }
    }
}
