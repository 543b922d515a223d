package io.shardfence.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeTableFiles.Damage;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.transfer.TransferCluster.Node;
import io.shardfence.transfer.TransferCluster.Outcome;
import io.shardfence.transfer.TransferCluster.Result;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Under random faults, whatever is reported as fetched is intact. Once they end, every fetch succeeds and nothing leaks. */
class RandomTransferTest {
    private static final int SEED_COUNT = Integer.getInteger("transfer.seedCount", 150);

    @Test
    void fetchesSurviveRandomFaults() {
        Set<Enum<?>> probes = new HashSet<>();
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            Run run = new Run(seed);
            try {
                run.execute();
            } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed + " failed", e);
            }
            probes.addAll(run.cluster.probes);
        }
        assertThat(probes).contains(TransferProbe.values());
    }

    private static final class Run {
        final TransferCluster cluster;
        final Random random;
        final Node donor;
        final List<Node> replicas;
        final List<Goal> goals = new ArrayList<>();

        Run(int seed) {
            cluster = new TransferCluster(seed);
            random = new Random(seed);
            donor = cluster.addNode();
            replicas = Stream.generate(cluster::addNode).limit(3).toList();
            for (int count = 0; count < 3; count++) {
                ByteString bytes = cluster.createBytes(1 + random.nextInt(300_000));
                TableFile table = donor.files.addExport(bytes);
                replicas.forEach(node -> goals.add(new Goal(node, table, bytes)));
            }
        }

        void execute() {
            cluster.network.setDefaultProfile(LinkProfile.LAN
                    .withBytesPerSecond(500_000)
                    .withLoss(random.nextDouble(0.2))
                    .withDuplication(0.1)
                    .withReordering(0.1, 300_000));
            for (int step = 0; step < 100; step++) {
                goals.forEach(Goal::fetchIfIdle);
                if (random.nextInt(3) == 0) {
                    injectFault(goals.get(random.nextInt(goals.size())));
                }
                cluster.scheduler.runFor(random.nextInt(200));
            }
            cluster.network.unblockAllLinks();
            replicas.forEach(node -> node.disk.resetCapacity());
            while (goals.stream().filter(goal -> !goal.fetchIfIdle()).count() > 0) {
                assertThat(cluster.scheduler.getNowMs()).isLessThan(TransferCluster.TIMEOUT_MS);
                cluster.scheduler.runFor(500);
            }
            goals.forEach(goal -> goal.node.files.delete(goal.table.getId()));
            cluster.scheduler.runFor(3_000);
            for (Node node : replicas) {
                assertThat(node.files.listIds()).isEmpty();
                assertThat(node.files.getReservedByteCount()).isZero();
                assertThat(node.transfers.getStatistics().waits()).isEmpty();
            }
        }

        void injectFault(Goal goal) {
            Node node = goal.node;
            switch (random.nextInt(8)) {
                case 0 -> restartNode(node);
                case 1 -> cluster.network.blockLink(1 + random.nextInt(4), node.id);
                case 2 -> cluster.network.unblockAllLinks();
                case 3 -> node.disk.stall(random.nextInt(2_000));
                case 4 -> node.disk.setCapacity(random.nextInt(3) == 0 ? 0 : Long.MAX_VALUE);
                case 5 -> goal.cancelFetch();
                case 6 -> {
                    goal.cancelFetch();
                    node.files.delete(goal.table.getId());
                }
                default -> {
                    // Only the next verification can find damage to a file that has passed one.
                    node.files.damageFile(
                            goal.table.getId(), List.of(Damage.values()).get(random.nextInt(3)));
                    if (node.files.has(goal.table.getId())) {
                        restartNode(node);
                    }
                }
            }
        }

        void restartNode(Node node) {
            node.restart();
            goals.stream().filter(goal -> goal.node == node).forEach(goal -> goal.result = null);
        }

        final class Goal {
            final Node node;
            final TableFile table;
            final ByteString bytes;
            Result result;

            Goal(Node node, TableFile table, ByteString bytes) {
                this.node = node;
                this.table = table;
                this.bytes = bytes;
            }

            /** Returns whether the file has been fetched. */
            boolean fetchIfIdle() {
                if (node.files.has(table.getId())) {
                    assertThat(bytes.equals(node.files.getBytes(table.getId()))).isTrue();
                }
                if (result != null && result.outcome == Outcome.FETCHED) {
                    assertThat(node.files.has(table.getId())).isTrue();
                    return true;
                }
                if (result == null || result.outcome != Outcome.PENDING) {
                    List<Node> sources = new ArrayList<>(replicas);
                    if (random.nextInt(4) > 0) {
                        sources.add(donor);
                    }
                    Collections.shuffle(sources, random);
                    result = node.fetch(table, sources.toArray(Node[]::new));
                }
                return false;
            }

            void cancelFetch() {
                if (result != null) {
                    result.fetch.cancel();
                    result = null;
                }
            }
        }
    }
}
