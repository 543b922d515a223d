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
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.routing.Caller;
import io.shardfence.routing.KeyTransaction;
import io.shardfence.routing.KeyTransaction.Step;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    private static final Step SET = new Step(OPERATION_KIND_SET, MINE);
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
        ByteString watch = watchKey();

        assertThat(runStep(SET, watch).status()).isEqualTo(Status.OK);
        assertThat(runStep(new Step(OPERATION_KIND_SET, INITIAL), watch)).isEqualTo(KeyTransaction.WATCH_FAILED);
        assertThat(readRow()).isEqualTo(MINE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeOfTheSameValueFailsTheWatch(boolean usesSameRouter) {
        ByteString watch = watchKey();
        runOperation(usesSameRouter ? router : otherRouter, OPERATION_KIND_SET, INITIAL);

        assertThat(runStep(SET, watch)).isEqualTo(KeyTransaction.WATCH_FAILED);
        assertThat(readRow()).isEqualTo(INITIAL);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void moveOfTheKeyFailsTheWatch(int recipient) {
        ByteString watch = watchKey();
        moveChunks("0%..100%", recipient);

        assertThat(runStep(SET, watch)).isEqualTo(KeyTransaction.WATCH_FAILED);
    }

    @Test
    void moveOfOtherChunksToItsShardKeepsTheWatch() {
        ByteString watch = watchKey();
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

    @Test
    void retryOfAnAppliedSetGetReturnsNoOtherValue() {
        List<DataResult> results = startWithLostReply(new Step(OPERATION_KIND_SET, MINE, true), null);

        assertThat(awaitRetry(results)).isEqualTo(KeyTransaction.VALUE_LOST);
        assertThat(readRow()).isEqualTo(MINE);
    }

    @Test
    void retryOfARefusedInsertReturnsTheRow() {
        List<DataResult> results = startWithLostReply(new Step(OPERATION_KIND_SET_IF_ABSENT, MINE, true), null);

        assertThat(awaitRetry(results).value()).isEqualTo(INITIAL);
    }

    @Test
    void setGetWhoseValueExceedsTheReplyLimitWritesNothing() {
        ByteString value =
                new KeyTransaction(KEY, List.of(new Step(OPERATION_KIND_SET, MINE, true)), null).encodeValue();

        DataResult result = simulation.awaitResult(callback -> router.client()
                .executeWithReplyLimit(new Caller(), OPERATION_KIND_TRANSACTION, KEY, value, 1, TIMEOUT_MS, callback));

        assertThat(result).isEqualTo(DataResult.NO_REPLY_SPACE);
        assertThat(readRow()).isEqualTo(INITIAL);
    }

    @Test
    void malformedTransactionIsInvalid() {
        Operation otherKey =
                Operation.newBuilder().setKind(OPERATION_KIND_SET).setKey(MINE).build();
        Operation read =
                Operation.newBuilder().setKind(OPERATION_KIND_GET).setKey(KEY).build();

        for (ByteString value : List.of(
                encodeText("no message"),
                Transaction.newBuilder().addSteps(otherKey).build().toByteString(),
                Transaction.newBuilder().addSteps(read).build().toByteString())) {
            assertThat(runOperation(router, OPERATION_KIND_TRANSACTION, value).status())
                    .isEqualTo(Status.INVALID);
        }
    }

    private List<DataResult> startWithLostReply(Step step, ByteString watch) {
        List<DataResult> results = new ArrayList<>();
        dropsReplies = true;
        ByteString value = new KeyTransaction(KEY, List.of(step), watch).encodeValue();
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

    private ByteString watchKey() {
        return runOperation(router, OPERATION_KIND_WATCH, ByteString.EMPTY).value();
    }

    private ByteString readRow() {
        return runOperation(otherRouter, OPERATION_KIND_GET, ByteString.EMPTY).value();
    }

    private DataResult runStep(Step step, ByteString watch) {
        return runOperation(
                router, OPERATION_KIND_TRANSACTION, new KeyTransaction(KEY, List.of(step), watch).encodeValue());
    }

    private DataResult runOperation(SimulatedClient client, OperationKind kind, ByteString value) {
        return simulation.awaitResult(callback -> client.client().execute(kind, KEY, value, TIMEOUT_MS, callback));
    }

    private static ByteString encodeText(String text) {
        return ByteString.copyFromUtf8(text);
    }
}
