package io.shardfence.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.Step;
import io.shardfence.raft.RaftOptions;
import io.shardfence.routing.QueryResult;
import io.shardfence.routing.TagRange;
import io.shardfence.routing.TagTransaction;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.fault.NodeFaults;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Between the pages of a range, a transaction moves a marker row from one end of the range to the other. */
class RangeInstantTest {
    private static final int PAGE_BYTES = 1_024;
    private static final long TIMEOUT_MS = 10_000;
    private static final List<String> MARKERS = List.of("{t}a", "{t}z");

    private final Simulation simulation = new Simulation(
            1,
            new ClusterShape(3, 3, 3, 3, 16, 1, 8, true, PAGE_BYTES, 4_096, RaftOptions.DEFAULT),
            RuleSet.PRODUCTION,
            8);
    private final SimulatedClient client = simulation.getCluster().startClient();
    private final List<String> keys = new ArrayList<>();
    private int markerIndex;
    private int pageCount;

    RangeInstantTest() {
        simulation.startCluster();
        simulation.getScheduler().runFor(10_000);
    }

    /** Each case has 1,024 bytes of reply, or slightly less. */
    @ParameterizedTest
    @CsvSource({
        "145, 2000, false, false, 5",
        "145, 2000, false, true, 5",
        "145, 100, false, false, 1",
        "102, 3, true, false, 1",
        "102, 3, true, true, 1"
    })
    void replyWithinOnePageIsOneInstant(
            int rowCount, int valueBytes, boolean returnsValues, boolean reverse, int expectedPageCount) {
        writeRows(rowCount, valueBytes);

        List<String> result = readRange(reverse, returnsValues, () -> {});

        assertThat(result).filteredOn(MARKERS::contains).hasSize(1);
        assertThat(result).filteredOn(key -> !MARKERS.contains(key)).isEqualTo(keys);
        assertThat(pageCount).isEqualTo(expectedPageCount);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void longerReplyHasEveryRowOnce(boolean reverse) {
        writeRows(400, 20);

        assertThat(readRange(reverse, false, () -> {}))
                .filteredOn(key -> !MARKERS.contains(key))
                .isEqualTo(keys);
        assertThat(pageCount).isEqualTo(3);
    }

    @Test
    void queryWhoseStoreCallWaitsEndsEarlyAndKeepsItsInstant() {
        writeRows(20, 2_000);
        simulation.getCluster().findShardLeader(0).orElseThrow().getDisk().stallReads(200);

        List<String> result = readRange(false, false, () -> {});

        assertThat(result).filteredOn(MARKERS::contains).hasSize(1);
        assertThat(result).filteredOn(key -> !MARKERS.contains(key)).isEqualTo(keys);
        assertThat(pageCount).isEqualTo(2);
    }

    @Test
    void instantRestartsAfterAFailover() {
        writeRows(100, 2_000);

        List<String> result = readRange(false, false, () -> {
            if (pageCount == 2) {
                NodeFaults.crashNode(simulation.getCluster().findShardLeader(0).orElseThrow());
            }
        });

        assertThat(result).filteredOn(MARKERS::contains).hasSize(1);
        assertThat(result).filteredOn(key -> !MARKERS.contains(key)).isEqualTo(keys);
        assertThat(pageCount).isEqualTo(2 + 4);
    }

    private void writeRows(int rowCount, int valueBytes) {
        IntStream.range(100, 100 + rowCount).forEach(index -> keys.add("{t}m" + index));
        runSteps(keys.stream()
                .map(key -> createStep(OperationKind.OPERATION_KIND_SET, key, valueBytes))
                .toList());
        moveMarker();
    }

    private void moveMarker() {
        runSteps(List.of(
                createStep(OperationKind.OPERATION_KIND_DELETE, MARKERS.get(markerIndex), 0),
                createStep(OperationKind.OPERATION_KIND_SET, MARKERS.get(1 - markerIndex), 0)));
        markerIndex = 1 - markerIndex;
    }

    /** Returns the keys in ascending order. */
    private List<String> readRange(boolean reverse, boolean returnsValues, Runnable afterPage) {
        TagRange.Pager pager = new TagRange(ByteString.copyFromUtf8("{t}"), ByteString.copyFromUtf8("{t}~"), reverse)
                .createPager(null, Long.MAX_VALUE, returnsValues);
        List<String> result = new ArrayList<>();
        while (!pager.isFinished()) {
            QueryResult page = simulation.awaitResult(
                    callback -> client.client().scanKeys(pager.createRequest(10_000), TIMEOUT_MS, callback));
            if (!page.isOk()) {
                result.subList(result.size() - pager.restartInstant(page).orElseThrow(), result.size())
                        .clear();
                continue;
            }
            for (Row row : pager.acceptPage(page.reply())) {
                result.add(row.getKey().toStringUtf8());
            }
            if (++pageCount == 1 || pageCount == 5) {
                moveMarker();
            }
            afterPage.run();
        }
        if (reverse) {
            Collections.reverse(result);
        }
        return result;
    }

    private void runSteps(List<Step> steps) {
        TagTransaction transaction = new TagTransaction(steps);
        DataResult result = simulation.awaitResult(callback -> client.client()
                .execute(
                        transaction.getKind(),
                        transaction.getFirstKey(),
                        transaction.encodeValue(),
                        TIMEOUT_MS,
                        callback));
        assertThat(result.status()).isEqualTo(DataResult.Status.OK);
    }

    private static Step createStep(OperationKind kind, String key, int valueBytes) {
        return Steps.beginStep(kind, ByteString.copyFromUtf8(key), ByteString.copyFrom(new byte[valueBytes]))
                .build();
    }
}
