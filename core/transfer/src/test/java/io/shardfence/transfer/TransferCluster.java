package io.shardfence.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakePort;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.FakeTableFiles;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.TableFile;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Nodes that only transfer files, on the fake network and disks. */
final class TransferCluster implements Tracer {
    static final long TIMEOUT_MS = 120_000;

    final FakeScheduler scheduler;
    final FakeNetwork network;
    final SplittableRandom random;
    final List<Enum<?>> probes = new ArrayList<>();

    private int nodeCount;

    enum Outcome {
        PENDING,
        FETCHED,
        UNAVAILABLE,
        NO_SPACE
    }

    TransferCluster(long seed) {
        scheduler = new FakeScheduler(seed);
        network = new FakeNetwork(scheduler);
        random = scheduler.createRandom();
    }

    Node addNode() {
        return new Node(++nodeCount);
    }

    ByteString createBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    @Override
    public void hitProbe(Enum<?> probe) {
        probes.add(probe);
    }

    final class Node {
        final int id;
        final FakeDisk disk = new FakeDisk(scheduler);
        FakeProcess process;
        FakeTableFiles files;
        Pacer pacer;
        TableTransfers transfers;

        Node(int id) {
            this.id = id;
            start();
        }

        void start() {
            process = scheduler.createProcess();
            FakePort port = network.connect(id, process);
            files = new FakeTableFiles(process, disk);
            pacer = new Pacer(process);
            transfers = new TableTransfers(
                    port.createEnvironment(TransferCluster.this).transferThread(), files, pacer);
            pacer.start(rate -> {});
            transfers.start();
        }

        void restart() {
            process.crash();
            start();
        }

        Result fetch(TableFile table, Node... sources) {
            Result result = new Result();
            List<Integer> ids = List.of(sources).stream().map(node -> node.id).toList();
            result.fetch = transfers.fetchTable(table, ids, result);
            return result;
        }

        long getSentByteCount() {
            return transfers.getStatistics().sentByteCount();
        }

        long getReceivedByteCount() {
            return transfers.getStatistics().receivedByteCount();
        }
    }

    final class Result implements FetchListener {
        Fetch fetch;
        Outcome outcome = Outcome.PENDING;

        Outcome await() {
            scheduler.waitUntil(() -> outcome != Outcome.PENDING, TIMEOUT_MS);
            return outcome;
        }

        void awaitBytes(long byteCount) {
            scheduler.waitUntil(() -> fetch.getReceivedByteCount() >= byteCount, TIMEOUT_MS);
        }

        @Override
        public void onFetched() {
            setOutcome(Outcome.FETCHED);
        }

        @Override
        public void onUnavailable() {
            setOutcome(Outcome.UNAVAILABLE);
        }

        @Override
        public void onNoSpace() {
            setOutcome(Outcome.NO_SPACE);
        }

        private void setOutcome(Outcome newOutcome) {
            assertThat(outcome).isEqualTo(Outcome.PENDING);
            outcome = newOutcome;
        }
    }
}
