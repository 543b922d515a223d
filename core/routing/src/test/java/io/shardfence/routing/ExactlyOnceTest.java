package io.shardfence.routing;

import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_INVALID;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_LEADERSHIP_LOST;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_NOT_LEADER;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_NO_MATCH;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_OK;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_OVERLOADED;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_STALE_EPOCH;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_STALE_MAP_VERSION;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_UNAVAILABLE;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_UNKNOWN;
import static io.shardfence.routing.ScriptedCluster.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.routing.ScriptedCluster.Sent;
import org.junit.jupiter.api.Test;

/** The rules of data.proto on which exactly-once writes and the meaning of UNKNOWN depend. */
class ExactlyOnceTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void retryKeepsItsIdentityAndCarriesTheNewestMapVersion() {
        cluster.writeKey("warm-up");
        cluster.sendResult(cluster.takeOperation(), createResult(RESULT_CODE_OK).setMapVersion(5));
        cluster.writeKey("key");
        Sent<Operation> first = cluster.takeOperation();
        cluster.sendResult(first, createResult(RESULT_CODE_STALE_MAP_VERSION).setMapVersion(9));

        assertThat(first.message().getFirstMapVersion()).isEqualTo(5);
        assertThat(cluster.takeOperation().message())
                .isEqualTo(first.message().toBuilder()
                        .setAttempt(2)
                        .setMapVersion(9)
                        .build());
    }

    @Test
    void sequenceFloorStaysAtTheOldestPendingWrite() {
        cluster.writeKey("slow");
        Sent<Operation> slow = cluster.takeOperation();
        cluster.writeKey("second");
        Sent<Operation> second = cluster.takeOperation();
        assertThat(second.message().getSequenceFloor()).isEqualTo(slow.message().getSequence());

        cluster.sendResult(slow, RESULT_CODE_OK);
        cluster.writeKey("third");
        assertThat(cluster.takeOperation().message().getSequenceFloor())
                .isEqualTo(second.message().getSequence());
    }

    @Test
    void pendingReadDoesNotHoldTheSequenceFloor() {
        cluster.executeOperation(OperationKind.OPERATION_KIND_GET, "unanswered");
        cluster.takeOperation();
        cluster.writeKey("key");
        Operation write = cluster.takeOperation().message();

        assertThat(write.getSequenceFloor()).isEqualTo(write.getSequence());
    }

    @Test
    void lostLeadershipSilenceAndDisconnectEachMakeTheRetryAmbiguous() {
        cluster.writeKey("a");
        cluster.sendResult(cluster.takeOperation(), RESULT_CODE_LEADERSHIP_LOST);
        expectAmbiguousRetry();

        cluster.writeKey("b");
        cluster.takeOperation();
        expectAmbiguousRetry();

        cluster.writeKey("c");
        cluster.client.onDisconnect(cluster.takeOperation().node());
        expectAmbiguousRetry();
    }

    @Test
    void resultOfAnEarlierAttemptIsAcceptedOnce() {
        cluster.writeKey("key");
        Sent<Operation> first = cluster.takeOperation();
        Sent<Operation> second = cluster.takeOperation();
        cluster.sendResult(first, RESULT_CODE_NO_MATCH);
        cluster.sendResult(second, RESULT_CODE_NO_MATCH);

        assertThat(cluster.results).extracting(DataResult::status).containsExactly(Status.NO_MATCH);
    }

    @Test
    void refusalOfAnEarlierAttemptAndResultOfAnotherSessionAreIgnored() {
        cluster.writeKey("key");
        Sent<Operation> first = cluster.takeOperation();
        Sent<Operation> second = cluster.takeOperation();
        cluster.sendResult(first, RESULT_CODE_INVALID);
        Operation foreign = second.message().toBuilder()
                .setSession(second.message().getSession() + 1)
                .build();
        cluster.sendResult(new Sent<>(second.node(), foreign), RESULT_CODE_OK);

        assertThat(cluster.results).isEmpty();
    }

    @Test
    void writeThatEveryAttemptRefusedFailsAsNotApplied() {
        cluster.operationListener =
                sent -> cluster.scheduler.defer(() -> cluster.sendResult(sent, RESULT_CODE_UNAVAILABLE));
        cluster.writeKey("key");

        assertThat(cluster.waitForResult().status()).isEqualTo(Status.UNAVAILABLE);
    }

    @Test
    void oneUnansweredAttemptMakesTheWriteUnknownDespiteLaterRefusals() {
        cluster.writeKey("key");
        cluster.takeOperation();
        cluster.operationListener =
                sent -> cluster.scheduler.defer(() -> cluster.sendResult(sent, RESULT_CODE_OVERLOADED));

        assertThat(cluster.waitForResult().status()).isEqualTo(Status.UNKNOWN);
    }

    @Test
    void writeInFlightAtItsDeadlineIsUnknownButAReadIsUnavailable() {
        ByteString key = ByteString.copyFromUtf8("key");
        cluster.client.execute(OperationKind.OPERATION_KIND_DELETE, key, ByteString.EMPTY, 10, cluster.results::add);
        assertThat(cluster.waitForResult().status()).isEqualTo(Status.UNKNOWN);

        cluster.executeOperation(OperationKind.OPERATION_KIND_GET, "key");
        assertThat(cluster.waitForResult().status()).isEqualTo(Status.UNAVAILABLE);
    }

    @Test
    void shardsUnknownIsFinal() {
        cluster.writeKey("key");
        cluster.sendResult(cluster.takeOperation(), RESULT_CODE_UNKNOWN);

        assertThat(cluster.results).extracting(DataResult::status).containsExactly(Status.UNKNOWN);
    }

    @Test
    void overloadedShardShedsTheWriteAfterFewAttempts() {
        cluster.operationListener =
                sent -> cluster.scheduler.defer(() -> cluster.sendResult(sent, RESULT_CODE_OVERLOADED));
        cluster.writeKey("key");

        assertThat(cluster.waitForResult().status()).isEqualTo(Status.OVERLOADED);
        assertThat(cluster.operations).hasSize(4);
    }

    @Test
    void operationsPastALimitAreRefusedUnsent() {
        cluster.writeKey("k".repeat(Limits.MAX_KEY_BYTES + 1));
        assertThat(cluster.waitForResult().status()).isEqualTo(Status.INVALID);

        for (int index = 0; index <= DataOperations.MAX_PENDING_OPERATIONS; index++) {
            cluster.writeKey("key" + index);
        }
        assertThat(cluster.waitForResult().status()).isEqualTo(Status.OVERLOADED);
        assertThat(cluster.client.getPendingCount()).isEqualTo(DataOperations.MAX_PENDING_OPERATIONS);
        assertThat(cluster.operations).hasSize(SendWindows.WINDOW_SIZE);
    }

    @Test
    void refusalByAFollowerKeepsTheRetryAmbiguous() {
        cluster.writeKey("key");
        cluster.sendResult(cluster.takeOperation(), RESULT_CODE_LEADERSHIP_LOST);
        cluster.sendResult(cluster.takeOperation(), RESULT_CODE_NOT_LEADER);

        expectAmbiguousRetry();
    }

    @Test
    void writeWhoseConnectionsWereAllRefusedFailsAsNotApplied() {
        cluster.operationListener = sent -> {
            // The disconnect of another lane arrives first.
            cluster.scheduler.schedule(1, () -> cluster.client.onDisconnect(sent.node()));
            cluster.scheduler.schedule(40, () -> cluster.reportUnsent(sent));
        };
        cluster.writeKey("key");
        assertThat(cluster.waitForResult().status()).isEqualTo(Status.UNAVAILABLE);
    }

    @Test
    void unsentRetriesLeaveAnUnansweredAttemptAmbiguous() {
        cluster.writeKey("key");
        cluster.takeOperation();
        cluster.operationListener = sent -> cluster.scheduler.defer(() -> cluster.reportUnsent(sent));
        assertThat(cluster.waitForResult().status()).isEqualTo(Status.UNKNOWN);
    }

    @Test
    void setsOfOneKeyShareAChainUntilAllHaveFinished() {
        cluster.writeKey("key");
        Sent<Operation> first = cluster.takeOperation();
        assertThat(first.message().getChainStart()).isZero();
        for (int count = 0; count < 2; count++) {
            cluster.writeKey("key");
            Sent<Operation> later = cluster.takeOperation();
            assertThat(later.message().getChainStart())
                    .isEqualTo(first.message().getSequence());
            assertThat(later.message().getAmbiguous()).isFalse();
            cluster.sendResult(later, RESULT_CODE_OK);
        }
        cluster.writeKey("other");
        cluster.executeOperation(OperationKind.OPERATION_KIND_SET_IF_ABSENT, "key");
        assertThat(cluster.takeOperation().message().getChainStart()).isZero();
        assertThat(cluster.takeOperation().message().getChainStart()).isZero();

        cluster.sendResult(first, RESULT_CODE_STALE_MAP_VERSION);
        expectAmbiguousRetry();

        cluster.writeKey("key");
        assertThat(cluster.takeOperation().message().getChainStart()).isZero();
    }

    @Test
    void onlyAWriteThatWasNeverAppliedAdoptsANewerEpoch() {
        cluster.writeKey("key");
        Sent<Operation> first = cluster.takeOperation();
        assertThat(first.message().getEpoch()).isEqualTo(1);
        cluster.sendResult(first, createResult(RESULT_CODE_STALE_EPOCH).setMinEpoch(5));
        Sent<Operation> second = cluster.takeOperation();
        assertThat(second.message().getEpoch()).isEqualTo(5);

        cluster.sendResult(second, createResult(RESULT_CODE_LEADERSHIP_LOST).setMinEpoch(6));
        Sent<Operation> third = cluster.takeOperation();
        assertThat(third.message().getEpoch()).isEqualTo(5);
        cluster.sendResult(third, createResult(RESULT_CODE_STALE_EPOCH).setMinEpoch(6));
        assertThat(cluster.results).extracting(DataResult::status).containsExactly(Status.UNKNOWN);
    }

    @Test
    void setWithASuccessorKeepsItsEpoch() {
        cluster.writeKey("key");
        Sent<Operation> first = cluster.takeOperation();
        cluster.writeKey("key");
        Sent<Operation> second = cluster.takeOperation();

        cluster.sendResult(first, createResult(RESULT_CODE_STALE_EPOCH).setMinEpoch(5));
        assertThat(cluster.takeOperation().message().getEpoch()).isEqualTo(1);
        cluster.sendResult(second, createResult(RESULT_CODE_STALE_EPOCH).setMinEpoch(5));
        assertThat(cluster.takeOperation().message().getEpoch()).isEqualTo(5);
    }

    @Test
    void forgottenSetSucceedsWithItsSuccessor() {
        assertThat(runForgottenSet(RESULT_CODE_OK)).isEqualTo(Status.OK);
    }

    @Test
    void forgottenSetWhoseSuccessorFailsIsUnknown() {
        assertThat(runForgottenSet(RESULT_CODE_INVALID)).isEqualTo(Status.UNKNOWN);
    }

    private Status runForgottenSet(ResultCode successorCode) {
        cluster.writeKey("key");
        Sent<Operation> first = cluster.takeOperation();
        cluster.writeKey("key");
        Sent<Operation> second = cluster.takeOperation();

        cluster.sendResult(first, RESULT_CODE_UNKNOWN);
        assertThat(cluster.results).isEmpty();
        cluster.sendResult(second, successorCode);
        cluster.results.clear();
        Sent<Operation> retry = cluster.takeOperation();
        assertThat(retry.message().getAmbiguous()).isTrue();
        cluster.sendResult(retry, RESULT_CODE_UNKNOWN);
        return cluster.waitForResult().status();
    }

    private void expectAmbiguousRetry() {
        Sent<Operation> retry = cluster.takeOperation();
        assertThat(retry.message().getAmbiguous()).isTrue();
        cluster.sendResult(retry, RESULT_CODE_OK);
    }
}
