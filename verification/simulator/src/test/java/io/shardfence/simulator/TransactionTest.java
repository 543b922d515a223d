package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_GET;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET_IF_ABSENT;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_TRANSACTION;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_WATCH;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.KeyWatch;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Step;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.routing.Caller;
import io.shardfence.routing.TagTransaction;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Watches and SET GET through other writes, lost replies and moves. */
class TransactionTest {
    /** In the first chunk, which shard 0 owns. */
    private static final ByteString KEY = IntStream.range(0, 1_000)
            .mapToObj(index -> encodeText("row" + index))
            .filter(key -> Positions.hashKey(key) >>> 60 == 0)
            .findFirst()
            .orElseThrow();

    private static final ByteString INITIAL = encodeText("initial");
    private static final ByteString MINE = encodeText("mine");
    private static final ByteString SIBLING = encodeText("{" + KEY.toStringUtf8() + "}sibling");
    private static final Step SET =
            Steps.beginStep(OPERATION_KIND_SET, KEY, MINE).build();
    private static final Step SET_GET = SET.toBuilder().setReturnsValue(true).build();
    private static final long TIMEOUT_MS = 60_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 3, 16, 3, 8), RuleSet.PRODUCTION, 8);
    private final FakeNetwork network = simulation.getCluster().getNetwork();
    private final SimulatedClient router = simulation.getCluster().startClient();
    private final SimulatedClient otherRouter = simulation.getCluster().startClient();
    private boolean dropsReplies;

    TransactionTest() {
        simulation.startCluster();
        // Every run begins at 08:00, so only jobs move chunks.
        simulation.requireOutcome(
                Commands.createScheduleUpdate("window", "20:00-20:01"), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OutcomeStatus.OUTCOME_STATUS_OK);
        runOperation(router, OPERATION_KIND_SET, INITIAL);
        network.addFilter((sender, receiver, lane, message) -> !(dropsReplies && receiver == router.address()));
    }

    @Test
    void watchAdmitsOneWrite() {
        KeyWatch watch = watchKey();

        assertThat(runStep(SET, watch).status()).isEqualTo(Status.OK);
        assertThat(runStep(SET.toBuilder().setValue(INITIAL).build(), watch)).isEqualTo(TagTransaction.WATCH_FAILED);
        assertThat(readRow()).isEqualTo(MINE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeOfTheSameValueFailsTheWatch(boolean usesSameRouter) {
        KeyWatch watch = watchKey();
        runOperation(usesSameRouter ? router : otherRouter, OPERATION_KIND_SET, INITIAL);

        assertThat(runStep(SET, watch)).isEqualTo(TagTransaction.WATCH_FAILED);
        assertThat(readRow()).isEqualTo(INITIAL);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void moveOfTheKeyFailsTheWatch(int recipient) {
        KeyWatch watch = watchKey();
        moveChunks("0%..100%", recipient);

        assertThat(runStep(SET, watch)).isEqualTo(TagTransaction.WATCH_FAILED);
    }

    /** The watch's server leads the key again, but has not seen the write. */
    @Test
    void writeThroughAnotherLeaderFailsTheWatch() {
        SimulatedCluster cluster = simulation.getCluster();
        KeyWatch watch = watchKey();
        SimulatedNode leader = cluster.findShardLeader(0).orElseThrow();
        network.isolateNodes(List.of(leader.getId()));
        simulation.getScheduler().runFor(3_000);
        assertThat(runOperation(otherRouter, OPERATION_KIND_SET, INITIAL).status())
                .isEqualTo(Status.OK);
        network.unblockAllLinks();
        simulation.getScheduler().runFor(3_000);
        simulation.waitUntil(
                "the first leader leads again", () -> cluster.findShardLeader(0).equals(Optional.of(leader)));

        assertThat(runStep(SET, watch)).isEqualTo(TagTransaction.WATCH_FAILED);
        assertThat(readRow()).isEqualTo(INITIAL);
    }

    @Test
    void moveOfOtherChunksToItsShardKeepsTheWatch() {
        KeyWatch watch = watchKey();
        moveChunks("50%..100%", 0);

        assertThat(runStep(SET, watch).status()).isEqualTo(Status.OK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryOfAnAppliedTransactionSucceedsWithoutRunningAgain(boolean movesKey) {
        List<DataResult> results = startWithLostReply(SET, watchKey());
        assertThat(readRow()).isEqualTo(MINE);
        runOperation(otherRouter, OPERATION_KIND_SET, INITIAL);
        if (movesKey) {
            moveChunks("0%..100%", 1);
        }

        assertThat(awaitRetry(results).status()).isEqualTo(Status.OK);
        assertThat(readRow()).isEqualTo(INITIAL);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryOfAnAppliedSetGetReturnsThePreviousValue(boolean movesKey) {
        ByteString largest = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
        runOperation(router, OPERATION_KIND_SET, largest);
        List<DataResult> results = startWithLostReply(SET_GET, null);
        assertThat(readRow()).isEqualTo(MINE);
        if (movesKey) {
            moveChunks("0%..100%", 1);
        }

        assertThat(getStepValue(SET_GET, awaitRetry(results))).isEqualTo(largest);
    }

    @Test
    void retryWhoseValueWasDroppedReturnsNoOtherValue() {
        ByteString largest = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);
        runOperation(router, OPERATION_KIND_SET, largest);
        Step swap = SET_GET.toBuilder().setValue(largest).build();
        List<DataResult> results = new ArrayList<>();
        dropsReplies = true;
        for (int count = 0; count < 5; count++) {
            router.client()
                    .execute(OPERATION_KIND_TRANSACTION, KEY, encodeTransaction(swap, null), TIMEOUT_MS, results::add);
        }
        simulation.getScheduler().runFor(100);
        dropsReplies = false;
        simulation.waitUntil("the retries end", () -> results.size() == 5);

        assertThat(results)
                .contains(TagTransaction.VALUE_LOST)
                .allMatch(result -> result.equals(TagTransaction.VALUE_LOST)
                        || getStepValue(swap, result).equals(largest));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retryOfAnIncrementReturnsItsOwnSum(boolean movesKey) {
        Step increment = Steps.createIncrement(KEY, 5);
        runOperation(router, OPERATION_KIND_SET, encodeText("10"));
        List<DataResult> results = startWithLostReply(increment, null);
        assertThat(readRow()).isEqualTo(encodeText("15"));
        runOperation(otherRouter, OPERATION_KIND_TRANSACTION, encodeTransaction(increment, null));
        if (movesKey) {
            moveChunks("0%..100%", 1);
        }

        assertThat(getStepValue(increment, awaitRetry(results))).isEqualTo(encodeText("15"));
        assertThat(readRow()).isEqualTo(encodeText("20"));
    }

    /** The flipped bit turns the stored 10 into 11, which is a valid counter too. */
    @Test
    void replicaThatReadsADamagedCounterComputesNothingFromIt() {
        Step increment = Steps.createIncrement(KEY, 5);
        runOperation(router, OPERATION_KIND_SET, encodeText("10"));
        simulation.getCluster().findShardLeader(0).orElseThrow().getStateStore().setReadFault((key, value) -> {
            byte[] damaged = value.clone();
            if (ByteString.copyFrom(key).endsWith(KEY)) {
                damaged[1] ^= 1;
            }
            return damaged;
        });

        DataResult result = runOperation(router, OPERATION_KIND_TRANSACTION, encodeTransaction(increment, null));

        assertThat(getStepValue(increment, result)).isEqualTo(encodeText("15"));
        assertThat(readRow()).isEqualTo(encodeText("15"));
    }

    @Test
    void retryOfARefusedInsertReturnsTheRow() {
        Step insert = SET_GET.toBuilder().setKind(OPERATION_KIND_SET_IF_ABSENT).build();

        assertThat(getStepValue(insert, awaitRetry(startWithLostReply(insert, null))))
                .isEqualTo(INITIAL);
    }

    /** The later write is of a key that is neither the transaction's first nor watched. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void abandonedTransactionDoesNotUndoALaterWrite(boolean usesSameRouter, boolean watchesSibling) {
        List<KeyWatch> watches =
                watchesSibling ? List.of(watchKey().toBuilder().setKey(SIBLING).build()) : List.of();
        TagTransaction transaction =
                new TagTransaction(List.of(SET.toBuilder().setKey(SIBLING).build(), SET), watches);
        Caller caller = new Caller();
        simulation.getScheduler().runFor(100);
        router.client().abandonWrites(caller);
        runOperation(usesSameRouter ? router : otherRouter, OPERATION_KIND_SET, INITIAL);

        DataResult result = simulation.awaitResult(callback -> router.client()
                .execute(caller, OPERATION_KIND_TRANSACTION, SIBLING, transaction.encodeValue(), TIMEOUT_MS, callback));

        assertThat(result.status()).isEqualTo(Status.UNAVAILABLE);
        assertThat(readRow()).isEqualTo(INITIAL);
    }

    @Test
    void abandonedWriteDoesNotUndoALaterTransaction() {
        Caller caller = new Caller();
        simulation.getScheduler().runFor(100);
        router.client().abandonWrites(caller);
        TagTransaction transaction =
                new TagTransaction(List.of(SET.toBuilder().setKey(SIBLING).build(), SET));
        simulation.<DataResult>awaitResult(callback -> otherRouter
                .client()
                .execute(OPERATION_KIND_TRANSACTION, SIBLING, transaction.encodeValue(), TIMEOUT_MS, callback));

        DataResult result = simulation.awaitResult(
                callback -> router.client().execute(caller, OPERATION_KIND_SET, KEY, INITIAL, TIMEOUT_MS, callback));

        assertThat(result.status()).isEqualTo(Status.UNAVAILABLE);
        assertThat(readRow()).isEqualTo(MINE);
    }

    @Test
    void setGetWhoseValueExceedsTheReplyLimitWritesNothing() {
        ByteString value = encodeTransaction(SET_GET, null);

        DataResult result = simulation.awaitResult(callback -> router.client()
                .executeWithReplyLimit(new Caller(), OPERATION_KIND_TRANSACTION, KEY, value, 1, TIMEOUT_MS, callback));

        assertThat(result).isEqualTo(DataResult.NO_REPLY_SPACE);
        assertThat(readRow()).isEqualTo(INITIAL);
    }

    @Test
    void readOfATagIsOneInstantBesideWritesOfIt() {
        List<ByteString> keys = IntStream.range(0, 8)
                .mapToObj(index -> SIBLING.concat(encodeText(String.valueOf(index))))
                .toList();
        TagTransaction read = new TagTransaction(keys.stream()
                .map(key -> Steps.createStep(OperationKind.OPERATION_KIND_GET, key))
                .toList());
        List<DataResult> results = new ArrayList<>();

        for (int round = 0; round < 1_000; round++) {
            ByteString value = encodeText("value" + round);
            TagTransaction write = new TagTransaction(keys.stream()
                    .map(key -> Steps.beginStep(OPERATION_KIND_SET, key, value).build())
                    .toList());
            otherRouter
                    .client()
                    .execute(write.getKind(), write.getFirstKey(), write.encodeValue(), TIMEOUT_MS, result -> {});
            router.client().execute(read.getKind(), read.getFirstKey(), read.encodeValue(), TIMEOUT_MS, results::add);
            simulation.getScheduler().runFor(2);
        }
        simulation.waitUntil("every read ends", () -> results.size() == 1_000);

        List<List<ByteString>> distinctValues = results.stream()
                .map(result -> read.getStepResults(result).stream()
                        .map(DataResult::value)
                        .distinct()
                        .toList())
                .toList();
        assertThat(distinctValues).allSatisfy(values -> assertThat(values).hasSize(1));
        assertThat(distinctValues.stream().distinct().count()).isGreaterThan(100);
    }

    @Test
    void malformedTransactionIsInvalid() {
        Step otherKey = SET.toBuilder().setKey(MINE).build();
        Step read = Steps.createStep(OPERATION_KIND_WATCH, KEY);

        for (ByteString value : List.of(
                encodeText("no message"),
                Transaction.newBuilder().addSteps(otherKey).build().toByteString(),
                Transaction.newBuilder().addSteps(read).build().toByteString())) {
            assertThat(runOperation(router, OPERATION_KIND_TRANSACTION, value).status())
                    .isEqualTo(Status.INVALID);
        }
    }

    private List<DataResult> startWithLostReply(Step step, KeyWatch watch) {
        List<DataResult> results = new ArrayList<>();
        dropsReplies = true;
        ByteString value = encodeTransaction(step, watch);
        router.client().execute(OPERATION_KIND_TRANSACTION, KEY, value, TIMEOUT_MS, results::add);
        simulation.getScheduler().runFor(100);
        return results;
    }

    private DataResult awaitRetry(List<DataResult> results) {
        assertThat(results).isEmpty();
        dropsReplies = false;
        simulation.waitUntil("the retry ends", () -> !results.isEmpty());
        return results.get(0);
    }

    private void moveChunks(String range, int recipient) {
        simulation.requireOutcome(
                Commands.createReshard("job", range, List.of(recipient)), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "the job commits", () -> simulation.getCommittedState().getMapVersion() > 0);
        simulation.getScheduler().runFor(100);
    }

    private static ByteString encodeTransaction(Step step, KeyWatch watch) {
        return new TagTransaction(List.of(step), watch == null ? List.of() : List.of(watch)).encodeValue();
    }

    private static ByteString getStepValue(Step step, DataResult result) {
        return new TagTransaction(List.of(step)).getStepResults(result).get(0).value();
    }

    private KeyWatch watchKey() {
        return TagTransaction.createWatch(KEY, runOperation(router, OPERATION_KIND_WATCH, ByteString.EMPTY));
    }

    private ByteString readRow() {
        return runOperation(otherRouter, OPERATION_KIND_GET, ByteString.EMPTY).value();
    }

    private DataResult runStep(Step step, KeyWatch watch) {
        return runOperation(router, OPERATION_KIND_TRANSACTION, encodeTransaction(step, watch));
    }

    private DataResult runOperation(SimulatedClient client, OperationKind kind, ByteString value) {
        return simulation.awaitResult(callback -> client.client().execute(kind, KEY, value, TIMEOUT_MS, callback));
    }

    private static ByteString encodeText(String text) {
        return ByteString.copyFromUtf8(text);
    }
}
