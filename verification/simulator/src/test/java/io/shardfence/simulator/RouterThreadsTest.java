package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_GET;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.env.ReadPermit;
import io.shardfence.protocol.wire.JobState;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.routing.Caller;
import io.shardfence.routing.ClientGroup;
import io.shardfence.routing.QueryResult;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.cluster.SimulatedNode;
import io.shardfence.simulator.cluster.SimulatedRouter;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RouterThreadsTest {
    private static final int CHUNK_COUNT = 16;
    private static final int SHARD_COUNT = 3;
    private static final ByteString KEY = ByteString.copyFromUtf8("row");
    private static final ByteString OLD_VALUE = ByteString.copyFromUtf8("old");
    private static final ByteString NEW_VALUE = ByteString.copyFromUtf8("new");
    private static final long TIMEOUT_MS = 10_000;

    /** The fake store misses one cached read in eight. */
    private static final int READ_COUNT = 40;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, SHARD_COUNT, CHUNK_COUNT, 3, 8), RuleSet.PRODUCTION, 8);
    private final SimulatedCluster cluster = simulation.getCluster();
    private final SimulatedClient externalClient = cluster.startClient();
    private final int shard;
    private final SimulatedNode leader;
    private final SimulatedRouter router;

    RouterThreadsTest() {
        simulation.startCluster();
        runOperation(externalClient, new Caller(), OPERATION_KIND_SET, OLD_VALUE);
        simulation.getScheduler().runFor(10_000);
        int chunk = new ChunkSpace(CHUNK_COUNT).getChunk(Positions.hashKey(KEY));
        shard = IntStream.range(0, SHARD_COUNT)
                .filter(id -> simulation.getCommittedState().getChunks(id).contains(chunk))
                .findFirst()
                .orElseThrow();
        leader = cluster.findShardLeader(shard).orElseThrow();
        router = leader.getRouter();
    }

    @Test
    void cachedReadsAreAnsweredAndCountedOnce() {
        long startCount = leader.getServer().getResultCount(ResultCode.RESULT_CODE_OK);

        for (int count = 0; count < READ_COUNT; count++) {
            assertThat(readRow(getThread(0)).value()).isEqualTo(OLD_VALUE);
        }

        simulation.getScheduler().runFor(1_000);
        assertThat(cluster.getProbeCounts()).containsKey(ShardProbe.READ_PERMIT_GRANTED);
        assertThat(leader.getServer().getResultCount(ResultCode.RESULT_CODE_OK)).isEqualTo(startCount + READ_COUNT);
    }

    @Test
    void deposedLeaderThatHasNotNoticedGrantsNoPermit() {
        cluster.getNetwork().isolateNodes(List.of(leader.getId()));
        leader.getProcess().pause();
        assertThat(runOperation(externalClient, new Caller(), OPERATION_KIND_SET, NEW_VALUE)
                        .status())
                .isEqualTo(Status.OK);

        // The request precedes the overdue timers, so the server still takes itself for the leader.
        assertThat(leader.getShardViews()).anyMatch(view -> view.shard() == shard && view.leader());
        ReadPermit permit = simulation.awaitResult(callback -> {
            leader.getServer().requestReadPermit(shard, new long[] {Positions.hashKey(KEY)}, callback);
            leader.getProcess().resume();
        });

        assertThat(permit).isSameAs(ReadPermit.REFUSED);
    }

    @Test
    void readEndsAtItsTimeoutWhileTheLogicThreadIsStalled() {
        leader.getProcess().pause();
        long startMs = simulation.getScheduler().getNowMs();

        assertThat(readRow(getThread(0)).status()).isEqualTo(Status.UNAVAILABLE);
        assertThat(simulation.getScheduler().getNowMs() - startMs).isBetween(TIMEOUT_MS - 1, TIMEOUT_MS + 20);
    }

    @Test
    void permitServesNoRowAfterItsChunkHasMoved() {
        ReadPermit permit = simulation.awaitResult(
                callback -> leader.getServer().requestReadPermit(shard, new long[] {Positions.hashKey(KEY)}, callback));
        assertThat(readRepeatedly(permit)).containsOnly(new ReadPermit.CachedRow(true, OLD_VALUE));

        simulation.requireOutcome(
                Commands.createReshard("job", "0%..100%", List.of((shard + 1) % SHARD_COUNT)), OUTCOME_STATUS_OK);
        simulation.requireOutcome(Commands.createStartByHold("start", "default"), OUTCOME_STATUS_OK);
        simulation.waitWhile(() -> Optional.of(simulation.readJob("job"))
                .filter(job -> job.getState() != JobState.JOB_STATE_COMMITTED)
                .map(String::valueOf));
        simulation.requireOutcome(Commands.createStop("stop", "default", true), OUTCOME_STATUS_OK);

        assertThat(readRepeatedly(permit)).isEmpty();
        assertThat(readRow(getThread(0)).value()).isEqualTo(OLD_VALUE);
    }

    /** The connection closes while the logic thread hands it over, and its client then writes the key through either thread. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void writeThatClosedDuringItsHandoverDoesNotUndoTheNextOne(int nextThreadIndex) {
        runOperation(getThread(0), new Caller(), OPERATION_KIND_SET, OLD_VALUE);
        ClientGroup.Handover handover = router.getGroup().prepareHandover();
        runOperation(getThread(nextThreadIndex), new Caller(), OPERATION_KIND_SET, NEW_VALUE);
        simulation.getScheduler().runFor(100);

        assertThat(runAbandonedSet(handover, OLD_VALUE).status()).isEqualTo(Status.UNAVAILABLE);
        assertThat(readRow(externalClient).value()).isEqualTo(NEW_VALUE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void halfClosedScriptMayWriteAKeyThatEitherThreadHasJustWritten(int previousThreadIndex) {
        runOperation(getThread(previousThreadIndex), new Caller(), OPERATION_KIND_SET, OLD_VALUE);

        assertThat(runAbandonedSet(router.getGroup().prepareHandover(), NEW_VALUE)
                        .status())
                .isEqualTo(Status.OK);
        assertThat(readRow(externalClient).value()).isEqualTo(NEW_VALUE);
    }

    /** A connection that was accepted during a stall stays on the logic thread. */
    @Test
    void halfClosedScriptMayWriteAKeyThatTheLogicThreadHasJustWritten() {
        // A client's first write needs a confirmation, which gives it a newer time.
        runOperation(
                new SimulatedClient(leader.getId(), leader.getProcess(), router.getPrimary()),
                new Caller(),
                OPERATION_KIND_SET,
                OLD_VALUE);
        simulation.getScheduler().runFor(100);
        // The script's connection is accepted in the first poll after the reply.
        ClientGroup.Handover handover = simulation.awaitResult(callback -> router.getPrimary()
                .execute(new Caller(), OPERATION_KIND_SET, KEY, OLD_VALUE, TIMEOUT_MS, result -> {
                    assertThat(result.status()).isEqualTo(Status.OK);
                    leader.getProcess()
                            .defer(() -> callback.accept(router.getGroup().prepareHandover()));
                }));

        assertThat(runAbandonedSet(handover, NEW_VALUE).status()).isEqualTo(Status.OK);
        assertThat(readRow(externalClient).value()).isEqualTo(NEW_VALUE);
    }

    /** With a whole limit for each thread, three routers filled their servers' queues, and a burst became a retry storm. */
    @Test
    void threadsTogetherAdmitNoMoreThanOneClient() {
        int threadTotal = router.getThreads().stream()
                .mapToInt(thread -> countAdmittedWrites(thread.client()))
                .sum();

        assertThat(threadTotal).isPositive().isLessThanOrEqualTo(countAdmittedWrites(cluster.startClient()));
    }

    private static int countAdmittedWrites(SimulatedClient client) {
        int count = 0;
        for (; client.client().admitsOperation(count, 1); count++) {
            client.client().execute(OPERATION_KIND_SET, KEY, NEW_VALUE, TIMEOUT_MS, result -> {});
        }
        return count;
    }

    @Test
    void cursorOfOneThreadIsFoundByAnotherAndByAnotherServer() {
        RowCursor cursor = RowCursor.newBuilder().setPosition(7).setKey(KEY).build();
        long handle = getThread(0).client().getScanCursors().saveCursor(cursor);
        SimulatedNode otherServer = cluster.getMembers().stream()
                .filter(node -> !node.isCoordinator() && node != leader)
                .findFirst()
                .orElseThrow();

        for (SimulatedClient finder : List.of(
                getThread(1), otherServer.getRouter().getThreads().get(0).client())) {
            QueryResult result = simulation.awaitResult(
                    callback -> finder.client().getScanCursors().findCursor(handle, TIMEOUT_MS, callback));
            assertThat(result.reply().getNext()).isEqualTo(cursor);
        }
    }

    private SimulatedClient getThread(int index) {
        return router.getThreads().get(index).client();
    }

    private DataResult runAbandonedSet(ClientGroup.Handover handover, ByteString value) {
        Caller caller = new Caller();
        handover.getAbandonment(router.getThreads().get(0).member()).accept(caller);
        return runOperation(getThread(0), caller, OPERATION_KIND_SET, value);
    }

    private static List<ReadPermit.CachedRow> readRepeatedly(ReadPermit permit) {
        return Stream.generate(() -> permit.readRow(0, KEY, 0))
                .limit(READ_COUNT)
                .filter(Objects::nonNull)
                .toList();
    }

    private DataResult readRow(SimulatedClient client) {
        return runOperation(client, new Caller(), OPERATION_KIND_GET, ByteString.EMPTY);
    }

    private DataResult runOperation(SimulatedClient client, Caller caller, OperationKind kind, ByteString value) {
        return simulation.awaitResult(
                callback -> client.client().execute(caller, kind, KEY, value, TIMEOUT_MS, callback));
    }
}
