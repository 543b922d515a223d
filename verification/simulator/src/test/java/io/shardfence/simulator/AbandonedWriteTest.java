package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_DELETE;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_GET;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.fakes.Commands;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.routing.Caller;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A DELETE is held back in the network while its caller gives up and writes the key again. */
class AbandonedWriteTest {
    private static final ByteString KEY = ByteString.copyFromUtf8("row");
    private static final ByteString VALUE = ByteString.copyFromUtf8("value");
    private static final long TIMEOUT_MS = 10_000;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 3, 16, 3, 8), RuleSet.PRODUCTION, 8);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final FakeNetwork network = cluster.getNetwork();
    private final SimulatedClient router = cluster.startClient();
    private final SimulatedClient otherRouter = cluster.startClient();
    private final List<Runnable> delayedDeliveries = new ArrayList<>();
    private final List<Runnable> proofWaiters = new ArrayList<>();

    AbandonedWriteTest() {
        simulation.startCluster();
        runOperation(router, OPERATION_KIND_SET, TIMEOUT_MS);
        network.addFilter((sender, receiver, lane, message) -> {
            boolean isDelete = message.getDataRequest().getOperationsList().stream()
                    .anyMatch(operation -> operation.getKind() == OPERATION_KIND_DELETE);
            return !(isDelete && delayedDeliveries.add(() -> network.injectMessage(sender, receiver, message, 0)));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeThatEndedUnknownDoesNotUndoTheNextOne(boolean changesRouter) {
        // An older pending operation keeps the session's sequence floor below the DELETE.
        router.client()
                .execute(OPERATION_KIND_DELETE, ByteString.copyFromUtf8("other"), VALUE, TIMEOUT_MS, result -> {});
        assertThat(runOperation(router, OPERATION_KIND_DELETE, 100).status()).isEqualTo(Status.UNKNOWN);

        expectNextWriteToSurvive(changesRouter ? otherRouter : router);
    }

    @Test
    void writeOfAKilledRouterDoesNotUndoTheNextOne() {
        router.client().execute(OPERATION_KIND_DELETE, KEY, VALUE, TIMEOUT_MS, result -> {});
        simulation.waitUntil("the DELETE was sent", () -> !delayedDeliveries.isEmpty());
        router.process().crash();

        expectNextWriteToSurvive(otherRouter);
    }

    @Test
    void cancelledWriteIsNeitherRetriedNorConfirmed() {
        List<DataResult> results = new ArrayList<>();
        var operation = router.client().execute(OPERATION_KIND_DELETE, KEY, VALUE, TIMEOUT_MS, results::add);
        simulation.waitUntil("the DELETE was sent", () -> !delayedDeliveries.isEmpty());
        operation.cancel();

        expectNextWriteToSurvive(otherRouter);
        assertThat(delayedDeliveries).hasSize(1);
        assertThat(results).extracting(DataResult::status).containsExactly(Status.UNKNOWN);
    }

    @Test
    void writeThatAnotherThreadCancelsIsNeitherRetriedNorConfirmed() {
        List<DataResult> results = new ArrayList<>();
        AtomicBoolean isCancelled = new AtomicBoolean();
        router.client()
                .executeUnlessCancelled(
                        OPERATION_KIND_DELETE, KEY, VALUE, 0, TIMEOUT_MS, isCancelled::get, results::add);
        simulation.waitUntil("the DELETE was sent", () -> !delayedDeliveries.isEmpty());
        isCancelled.set(true);

        expectNextWriteToSurvive(otherRouter);
        assertThat(delayedDeliveries).hasSize(1);
        assertThat(results).extracting(DataResult::status).containsExactly(Status.UNKNOWN);
    }

    @Test
    void idleRouterAppliesAnAbandonedWriteThatNothingHasOvertaken() {
        Caller caller = abandonCaller(otherRouter);

        assertThat(runAbandonedSet(otherRouter, caller)).isEqualTo(Status.OK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abandonedWriteThatStartsAfterTheNextOneIsRefused(boolean changesRouter) {
        Caller caller = abandonCaller(router);
        expectNextWriteToSurvive(changesRouter ? otherRouter : router);

        assertThat(runAbandonedSet(router, caller)).isEqualTo(Status.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void abandonedWriteIsRefusedAfterTheNextOneHasMovedWithItsChunk(int recipient) {
        Caller caller = abandonCaller(router);
        expectNextWriteToSurvive(otherRouter);

        moveAllChunks(recipient);

        assertThat(runAbandonedSet(router, caller)).isEqualTo(Status.UNAVAILABLE);
    }

    /** A router that was paused may learn the new map version before it reads the close of its caller. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void attemptWithANewMapVersionAndAnOldTimeDoesNotUndoAWriteAtTheFormerOwner(int shardOffset) {
        router.client().pollServerTimes();
        simulation.getScheduler().runFor(100);
        expectNextWriteToSurvive(otherRouter);
        int chunk = new ChunkSpace(16).getChunk(Positions.hashKey(KEY));
        int owner = IntStream.range(0, 3)
                .filter(shard -> simulation.getCommittedState().getChunks(shard).contains(chunk))
                .findFirst()
                .orElseThrow();
        moveAllChunks((owner + shardOffset) % 3);

        List<Operation> attempts = new ArrayList<>();
        network.addFilter((sender, receiver, lane, message) -> {
            if (sender == router.address()) {
                attempts.addAll(message.getDataRequest().getOperationsList());
            }
            return true;
        });
        var operation = router.client().execute(OPERATION_KIND_SET, KEY, KEY, TIMEOUT_MS, result -> {});
        simulation.waitUntil(
                "an attempt has the new map version",
                () -> attempts.stream().anyMatch(attempt -> attempt.getMapVersion() > 0));
        operation.cancel();
        simulation.getScheduler().runFor(1_000);

        assertThat(runOperation(otherRouter, OPERATION_KIND_GET, TIMEOUT_MS).value())
                .isEqualTo(VALUE);
    }

    /** A router that was paused may find the closes of two connections in any order. */
    @Test
    void abandonedWriteIsRefusedAfterTheNextOneOfAHalfClosedConnection() {
        Caller nextCaller = abandonCaller(router);
        Caller firstCaller = new Caller();
        router.client().abandonWrites(firstCaller);

        assertThat(runAbandonedSet(router, nextCaller)).isEqualTo(Status.OK);

        assertThat(runAbandonedSet(router, firstCaller)).isEqualTo(Status.UNAVAILABLE);
        assertThat(runAbandonedSet(router, nextCaller)).isEqualTo(Status.OK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeOfAConnectionThatClosedBeforeItsAcceptIsRefusedAfterTheNextOne(boolean changesRouter) {
        router.client().pollServerTimes();
        simulation.getScheduler().runFor(100);
        Consumer<Caller> abandonment = router.client().prepareAbandonment();
        expectNextWriteToSurvive(changesRouter ? otherRouter : router);
        router.client().pollServerTimes();
        simulation.getScheduler().runFor(100);

        Caller caller = new Caller();
        abandonment.accept(caller);

        assertThat(runAbandonedSet(router, caller)).isEqualTo(Status.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesOfOtherKeysRefuseNoAbandonedWrite(boolean changesRouter) {
        int keyCount = 2_000;
        Caller caller = abandonCaller(router);
        List<DataResult> results = new ArrayList<>();
        for (int index = 0; index < 2 * keyCount; index++) {
            boolean isAbandoned = index >= keyCount;
            if (index == keyCount) {
                simulation.waitUntil("the other keys are written", () -> results.size() == keyCount);
            }
            (changesRouter && !isAbandoned ? otherRouter : router)
                    .client()
                    .execute(
                            isAbandoned ? caller : new Caller(),
                            OPERATION_KIND_SET,
                            ByteString.copyFromUtf8("key" + index * 7_919),
                            VALUE,
                            TIMEOUT_MS,
                            results::add);
        }
        simulation.waitUntil("all writes end", () -> results.size() == 2 * keyCount);

        assertThat(results).noneMatch(DataResult::isFailure);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pipelineOfAbandonedSetsSurvivesALostAttemptButNotALaterWrite(boolean hasLaterWrite) {
        Caller caller = abandonCaller(router);
        if (hasLaterWrite) {
            expectNextWriteToSurvive(otherRouter);
        }
        ByteString firstValue = ByteString.copyFromUtf8("first");
        network.addFilter((sender, receiver, lane, message) -> message.getDataRequest().getOperationsList().stream()
                .noneMatch(attempt -> attempt.getValue().equals(firstValue) && attempt.getAttempt() == 1));
        List<DataResult> firstResults = new ArrayList<>();
        router.client().execute(caller, OPERATION_KIND_SET, KEY, firstValue, TIMEOUT_MS, firstResults::add);
        simulation.getScheduler().runFor(1);

        Status secondStatus = runAbandonedSet(router, caller);
        simulation.waitUntil("the first SET ends", () -> !firstResults.isEmpty());

        assertThat(List.of(firstResults.get(0).status(), secondStatus))
                .isEqualTo(hasLaterWrite ? List.of(Status.UNKNOWN, Status.UNAVAILABLE) : List.of(Status.OK, Status.OK));
        assertThat(runOperation(router, OPERATION_KIND_GET, TIMEOUT_MS).value()).isEqualTo(hasLaterWrite ? VALUE : KEY);
    }

    /** The router has yet to read the input that tells whether the caller closed before the next write. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void provisionallyAbandonedWriteIsConfirmedOnlyIfItsCallerStillWaits(boolean isWaiting) {
        Caller caller = new Caller();
        List<DataResult> results = new ArrayList<>();
        router.client().execute(caller, OPERATION_KIND_DELETE, KEY, VALUE, TIMEOUT_MS, results::add);
        simulation.waitUntil("the DELETE was sent", () -> !delayedDeliveries.isEmpty());
        router.client().abandonWrites(caller);
        caller.makeAbandonmentProvisional(proofWaiters::add);
        expectNextWriteToSurvive(otherRouter);
        assertThat(results).isEmpty();

        if (isWaiting) {
            caller.withdrawAbandonment();
        } else {
            caller.finalizeAbandonment();
        }
        proofWaiters.forEach(Runnable::run);
        simulation.getScheduler().runFor(100);

        assertThat(runOperation(otherRouter, OPERATION_KIND_GET, TIMEOUT_MS).status())
                .isEqualTo(isWaiting ? Status.NO_MATCH : Status.OK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void provisionallyAbandonedWriteNeedsAProofOnlyAfterAConflict(boolean changesRouter) {
        Caller caller = abandonCaller(router);
        caller.makeAbandonmentProvisional(proofWaiters::add);
        assertThat(runAbandonedSet(router, caller)).isEqualTo(Status.OK);
        assertThat(proofWaiters).isEmpty();
        expectNextWriteToSurvive(changesRouter ? otherRouter : router);

        expectSetToAwaitAProof(caller);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void provisionallyAbandonedWriteNeedsAProofAfterTheNextOneHasMovedWithItsChunk(int recipient) {
        Caller caller = abandonCaller(router);
        caller.makeAbandonmentProvisional(proofWaiters::add);
        expectNextWriteToSurvive(otherRouter);
        moveAllChunks(recipient);

        expectSetToAwaitAProof(caller);
    }

    @Test
    void writeBesideAConstantWriterOfItsKeyNeedsOneProof() {
        Caller caller = abandonCaller(router);
        caller.setProofDelayMs(600);
        AtomicInteger proofCount = new AtomicInteger();
        caller.makeAbandonmentProvisional(task -> {
            proofCount.incrementAndGet();
            simulation.getScheduler().schedule(500, () -> {
                caller.withdrawAbandonment();
                task.run();
            });
        });
        expectNextWriteToSurvive(otherRouter);
        simulation
                .getScheduler()
                .repeat(
                        10,
                        () -> otherRouter.client().execute(OPERATION_KIND_SET, KEY, VALUE, TIMEOUT_MS, result -> {}));

        assertThat(runAbandonedSet(router, caller)).isEqualTo(Status.OK);
        assertThat(proofCount).hasValue(1);
    }

    @Test
    void writeThatGetsNoProofFailsDefinitely() {
        Caller caller = abandonCaller(router);
        caller.makeAbandonmentProvisional(proofWaiters::add);
        expectNextWriteToSurvive(otherRouter);

        DataResult result = simulation.awaitResult(
                callback -> router.client().execute(caller, OPERATION_KIND_SET, KEY, KEY, 1_800, callback));
        caller.withdrawAbandonment();
        proofWaiters.forEach(Runnable::run);

        assertThat(result.status()).isEqualTo(Status.UNAVAILABLE);
        assertThat(result.reason()).contains("no proof");
        assertThat(runOperation(otherRouter, OPERATION_KIND_GET, TIMEOUT_MS).value())
                .isEqualTo(VALUE);
    }

    @Test
    void writeWhoseProofIsUnavailableFailsBeforeItsTimeout() {
        Caller caller = abandonCaller(router);
        caller.makeAbandonmentProvisional(proofWaiters::add);
        caller.setProofUnavailable(true);
        expectNextWriteToSurvive(otherRouter);
        long deadlineMs = simulation.getScheduler().getNowMs() + 1_800;

        DataResult result = simulation.awaitResult(
                callback -> router.client().execute(caller, OPERATION_KIND_SET, KEY, KEY, 1_800, callback));

        assertThat(simulation.getScheduler().getNowMs()).isLessThan(deadlineMs - 1_000);
        assertThat(result.status()).isEqualTo(Status.UNAVAILABLE);
        assertThat(result.reason()).contains("no proof");
        assertThat(runOperation(otherRouter, OPERATION_KIND_GET, TIMEOUT_MS).value())
                .isEqualTo(VALUE);
    }

    @Test
    void writeThatNeedsAProofIsSentOnce() {
        Caller caller = abandonCaller(router);
        caller.setProofDelayMs(600);
        caller.makeAbandonmentProvisional(task -> simulation.getScheduler().schedule(10, () -> {
            caller.withdrawAbandonment();
            task.run();
        }));
        expectNextWriteToSurvive(otherRouter);
        List<Operation> attempts = new ArrayList<>();
        network.addFilter((sender, receiver, lane, message) -> {
            attempts.addAll(message.getDataRequest().getOperationsList());
            return true;
        });

        assertThat(runAbandonedSet(router, caller)).isEqualTo(Status.OK);
        assertThat(attempts).hasSize(1);
    }

    @Test
    void writeThatEndsWithoutAProofDelaysNoOtherWrite() {
        Caller caller = abandonCaller(router);
        caller.setProofDelayMs(1_200);
        caller.makeAbandonmentProvisional(proofWaiters::add);
        expectNextWriteToSurvive(otherRouter);
        DataResult result = simulation.awaitResult(
                callback -> router.client().execute(caller, OPERATION_KIND_SET, KEY, KEY, 200, callback));

        assertThat(result.status()).isEqualTo(Status.UNAVAILABLE);
        assertThat(runOperation(otherRouter, OPERATION_KIND_SET, 200).status()).isEqualTo(Status.OK);
    }

    @Test
    void writeWhoseProofComesJustBeforeItsDeadlineFailsDefinitely() {
        Caller caller = abandonCaller(router);
        caller.makeAbandonmentProvisional(proofWaiters::add);
        expectNextWriteToSurvive(otherRouter);
        network.addFilter((sender, receiver, lane, message) -> receiver != router.address() || proofWaiters.isEmpty());
        simulation.getScheduler().schedule(1_750, () -> {
            caller.withdrawAbandonment();
            proofWaiters.forEach(Runnable::run);
        });

        DataResult result = simulation.awaitResult(
                callback -> router.client().execute(caller, OPERATION_KIND_SET, KEY, KEY, 1_800, callback));

        assertThat(result.status()).isEqualTo(Status.UNAVAILABLE);
        assertThat(runOperation(otherRouter, OPERATION_KIND_GET, TIMEOUT_MS).value())
                .isEqualTo(VALUE);
    }

    @Test
    void confirmedWriteWithoutAResultEndsUnknown() {
        Caller caller = abandonCaller(router);
        caller.makeAbandonmentProvisional(proofWaiters::add);
        expectNextWriteToSurvive(otherRouter);
        List<DataResult> results = new ArrayList<>();
        var operation = router.client().execute(caller, OPERATION_KIND_SET, KEY, KEY, TIMEOUT_MS, results::add);
        simulation.waitUntil("the SET awaits a proof", () -> !proofWaiters.isEmpty());
        network.addFilter((sender, receiver, lane, message) -> receiver != router.address());

        caller.withdrawAbandonment();
        proofWaiters.forEach(Runnable::run);
        operation.cancel();
        simulation.getScheduler().runFor(100);

        assertThat(results).extracting(DataResult::status).containsExactly(Status.UNKNOWN);
    }

    private void expectSetToAwaitAProof(Caller caller) {
        List<DataResult> results = new ArrayList<>();
        router.client().execute(caller, OPERATION_KIND_SET, KEY, KEY, TIMEOUT_MS, results::add);
        simulation.getScheduler().runFor(1_000);
        assertThat(runOperation(otherRouter, OPERATION_KIND_GET, TIMEOUT_MS).value())
                .isEqualTo(VALUE);

        simulation.getScheduler().repeat(10, () -> {
            caller.withdrawAbandonment();
            router.client().abandonWrites(caller);
            caller.makeAbandonmentProvisional(proofWaiters::add);
            proofWaiters.forEach(Runnable::run);
            proofWaiters.clear();
        });
        simulation.waitUntil("the SET ends", () -> !results.isEmpty());

        assertThat(results).extracting(DataResult::status).containsExactly(Status.OK);
    }

    private void moveAllChunks(int recipient) {
        simulation.requireOutcome(
                Commands.createReshard("job", "0%..100%", List.of(recipient)), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStart("start"), OutcomeStatus.OUTCOME_STATUS_OK);
        simulation.waitUntil(
                "the job commits", () -> simulation.getCommittedState().getMapVersion() > 0);
    }

    private Caller abandonCaller(SimulatedClient client) {
        client.client().refreshServerTimes();
        simulation.getScheduler().runFor(100);
        Caller caller = new Caller();
        client.client().abandonWrites(caller);
        return caller;
    }

    private Status runAbandonedSet(SimulatedClient client, Caller caller) {
        DataResult result = simulation.awaitResult(
                callback -> client.client().execute(caller, OPERATION_KIND_SET, KEY, KEY, TIMEOUT_MS, callback));
        return result.status();
    }

    @Test
    void distantRouterWritesAKeyThatANearOneWritesConstantly() {
        LinkProfile distant = LinkProfile.LAN.withDelayUs(100_000, 100_000);
        cluster.getMembers().forEach(node -> {
            network.setProfile(router.address(), node.getId(), distant);
            network.setProfile(node.getId(), router.address(), distant);
        });
        List<DataResult> nearResults = new ArrayList<>();
        simulation
                .getScheduler()
                .repeat(
                        1,
                        () -> otherRouter
                                .client()
                                .execute(OPERATION_KIND_SET, KEY, VALUE, TIMEOUT_MS, nearResults::add));

        assertThat(runOperation(router, OPERATION_KIND_SET, TIMEOUT_MS).status())
                .isEqualTo(Status.OK);
        assertThat(nearResults).isNotEmpty().noneMatch(DataResult::isFailure);
    }

    private void expectNextWriteToSurvive(SimulatedClient nextRouter) {
        assertThat(runOperation(nextRouter, OPERATION_KIND_SET, TIMEOUT_MS).status())
                .isEqualTo(Status.OK);
        delayedDeliveries.forEach(Runnable::run);
        simulation.getScheduler().runFor(1_000);

        assertThat(runOperation(nextRouter, OPERATION_KIND_GET, TIMEOUT_MS).value())
                .isEqualTo(VALUE);
    }

    private DataResult runOperation(SimulatedClient client, OperationKind kind, long timeoutMs) {
        return simulation.awaitResult(callback -> client.client().execute(kind, KEY, VALUE, timeoutMs, callback));
    }
}
