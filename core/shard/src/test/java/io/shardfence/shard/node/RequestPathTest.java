package io.shardfence.shard.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.fakes.KnownBugs;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.KeyWatch;
import io.shardfence.protocol.wire.LoadMode;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.RowList;
import io.shardfence.protocol.wire.Step;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.protocol.wire.TransactionResult;
import io.shardfence.shard.context.Proposals;
import io.shardfence.shard.request.PendingOperation;
import io.shardfence.shard.state.PrefetchBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader checks between an operation's arrival and its log entry, and how much memory an operation can take. */
class RequestPathTest {
    private static final long TIMEOUT_MS = 10_000;
    private static final ByteString KEY = ByteString.copyFromUtf8("{tag}key");
    private static final ByteString VALUE = ByteString.copyFromUtf8("value");
    private static final ByteString LARGEST_VALUE = ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]);

    private final ScriptedServer server = new ScriptedServer();
    private final PrefetchBudget budget = server.context.replies().getPrefetchBudget();
    private final List<Result> results = new ArrayList<>();
    private final Leader leader = new Leader(0);
    private long sequence;

    /** One shard of the server. */
    private final class Leader {
        final ScriptedReplica replica = new ScriptedReplica();
        final ShardReplica shard;

        Leader(int index) {
            FakeStateStore store = index == 0 ? server.store : FakeStateStore.createEmpty(server.scheduler);
            shard = new ShardReplica(server.context, index, store, replica, () -> {});
            shard.onDirective(createDirective(1).build());
            replica.commitProposals(shard);
        }

        Result runOperation(Operation operation) {
            server.sendOperation(shard, operation);
            return awaitResult(operation);
        }

        Result awaitResult(Operation operation) {
            server.scheduler.waitUntil(
                    () -> {
                        replica.commitProposals(shard);
                        while (!replica.reads.isEmpty()) {
                            replica.reads.remove().onConfirmation(true);
                        }
                        return !findResults(operation).isEmpty();
                    },
                    TIMEOUT_MS);
            return findResults(operation).get(0);
        }

        /** Returns a transaction that compares the values of {@code count} rows of the largest size, which it writes first. */
        Operation writeLargeRows(int count) {
            Transaction.Builder transaction = Transaction.newBuilder();
            for (int index = 0; index < count; index++) {
                ByteString key = ByteString.copyFromUtf8("{tag}" + index);
                runOperation(createOperation(OperationKind.OPERATION_KIND_SET, key, LARGEST_VALUE));
                transaction.addSteps(Steps.beginStep(OperationKind.OPERATION_KIND_EXISTS, key, ByteString.EMPTY)
                        .setExpectedValue(VALUE));
            }
            return createTransaction(transaction);
        }

        /** Returns whether the oldest proposal can be applied, and begins its reads. */
        boolean prepareEntry() {
            ScriptedReplica.Entry entry = replica.proposals.element();
            return shard.prepare(replica.appliedIndex + 1, entry.command(), entry.context());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadCommitBetweenTheGuardAndTheProposalFailsTheWatch(boolean commitsLoad) {
        Operation write = createTransaction(beginWatch().addSteps(createSet(KEY)));

        server.sendOperation(leader.shard, write);
        assertThat(leader.replica.proposals).isEmpty();
        leader.shard.getState().getLoads().setUnappliedCommit(commitsLoad);

        assertThat(leader.awaitResult(write).getCode())
                .isEqualTo(commitsLoad ? ResultCode.RESULT_CODE_WATCH_FAILED : ResultCode.RESULT_CODE_OK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loadCommitWhileATransactionAwaitsItsConfirmationFailsTheWatch(boolean commitsLoad) {
        Operation write = createTransaction(beginWatch().addSteps(createSet(ByteString.copyFromUtf8("{tag}other"))));
        PendingOperation pending = sendUnconfirmed(write);

        leader.shard.getState().getLoads().setUnappliedCommit(commitsLoad);
        leader.shard.getState().getLoads().setUnappliedCommit(false);
        confirmWrite(pending, server.context.replies().getClock().advanceTime());

        assertThat(leader.awaitResult(write).getCode())
                .isEqualTo(commitsLoad ? ResultCode.RESULT_CODE_WATCH_FAILED : ResultCode.RESULT_CODE_OK);
    }

    /** Its caller may have abandoned the write, and then begun the import. */
    @Test
    void writeWhoseConfirmationPrecedesALoadIsRefused() {
        Operation write = createOperation(OperationKind.OPERATION_KIND_SET, KEY, VALUE);
        PendingOperation pending = sendUnconfirmed(write);
        long confirmedTime = server.context.replies().getClock().advanceTime();

        Directive.Builder directive = createDirective(2);
        directive.getLoadBuilder().setLoadId(1).setMode(LoadMode.LOAD_MODE_OVERWRITE_ROWS);
        leader.shard.onDirective(directive.build());
        leader.replica.commitProposals(leader.shard);
        confirmWrite(pending, confirmedTime);

        assertThat(leader.awaitResult(write).getCode()).isEqualTo(ResultCode.RESULT_CODE_UNCONFIRMED);
    }

    @ParameterizedTest
    @EnumSource(names = {"OPERATION_KIND_SET", "OPERATION_KIND_SET_IF_ABSENT", "OPERATION_KIND_SET_IF_PRESENT"})
    void stepWithAWrongChecksumIsInvalid(OperationKind kind) {
        Operation write = createTransaction(
                Transaction.newBuilder().addSteps(createSet(KEY)).addSteps(Steps.beginStep(kind, KEY, VALUE)));

        assertThat(leader.runOperation(write).getCode()).isEqualTo(ResultCode.RESULT_CODE_INVALID);
        assertThat(leader.runOperation(createOperation(OperationKind.OPERATION_KIND_GET, KEY, ByteString.EMPTY))
                        .getCode())
                .isEqualTo(ResultCode.RESULT_CODE_NO_MATCH);
    }

    @ParameterizedTest
    @EnumSource(names = {"OPERATION_KIND_LOAD", "OPERATION_KIND_REPLACE"})
    void bulkLoadIsInvalid(OperationKind kind) {
        RowList rows =
                RowList.newBuilder().addRows(RowChecksums.createRow(KEY, VALUE)).build();

        assertThat(leader.runOperation(createOperation(kind, KEY, rows.toByteString()))
                        .getCode())
                .isEqualTo(ResultCode.RESULT_CODE_INVALID);
    }

    @Test
    void replicasShareOneBudgetForTheValuesOfTheirEntries() {
        int rowCount = (int) (PrefetchBudget.MAX_RESERVED_BYTES / Limits.MAX_VALUE_BYTES / 2);
        List<Leader> leaders = List.of(leader, new Leader(1), new Leader(2), new Leader(3));
        List<Operation> writes =
                leaders.stream().map(each -> each.writeLargeRows(rowCount)).toList();
        IntStream.range(0, 4).forEach(index -> server.sendOperation(leaders.get(index).shard, writes.get(index)));
        server.scheduler.runFor(1);

        leaders.forEach(Leader::prepareEntry);
        server.scheduler.runFor(TIMEOUT_MS);

        assertThat(leaders).filteredOn(Leader::prepareEntry).hasSize(2);
        server.scheduler.waitUntil(
                () -> {
                    leaders.forEach(each -> each.replica.commitProposals(each.shard));
                    return writes.stream().noneMatch(write -> findResults(write).isEmpty());
                },
                TIMEOUT_MS);
        assertThat(writes)
                .allSatisfy(write -> assertThat(TransactionResult.parseFrom(
                                        findResults(write).get(0).getValue())
                                .getStepsCount())
                        .isEqualTo(rowCount));
        assertThat(budget.getReservedBytes()).isZero();
    }

    /** The rows are deleted, so only the results remain. No limit exists for them yet, so the test uses that of the entries' values. */
    @Test
    void replicasShareOneBudgetForTheResultsThatTheyKeep() {
        long keptBytes = 0;
        for (int index = 1; index <= 40; index++) {
            Leader other = new Leader(index);
            other.runOperation(createOperation(OperationKind.OPERATION_KIND_SET, KEY, LARGEST_VALUE));
            Result result = other.runOperation(createTransaction(Transaction.newBuilder()
                    .addSteps(Steps.beginStep(OperationKind.OPERATION_KIND_DELETE, KEY, ByteString.EMPTY)
                            .setReturnsValue(true))));
            assertThat(result.getValue().size()).isGreaterThan(Limits.MAX_VALUE_BYTES);
            keptBytes += other.shard.getState().estimateStoredByteCount();
        }

        long totalBytes = keptBytes;
        KnownBugs.expectFailure(
                "resp-3", () -> assertThat(totalBytes).isLessThanOrEqualTo(PrefetchBudget.MAX_RESERVED_BYTES));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaThatStopsApplyingReturnsItsShareOfTheBudget(boolean isDamaged) {
        Leader other = new Leader(1);
        Operation otherWrite = other.writeLargeRows(1);
        server.sendOperation(leader.shard, leader.writeLargeRows(Limits.MAX_READ_VALUE_COUNT));
        server.scheduler.waitUntil(() -> !leader.replica.proposals.isEmpty() && leader.prepareEntry(), TIMEOUT_MS);
        assertThat(budget.getReservedBytes()).isGreaterThan(PrefetchBudget.MAX_RESERVED_BYTES);

        if (isDamaged) {
            leader.shard.markDamaged("the test says so");
        } else {
            leader.shard.close();
        }

        assertThat(other.runOperation(otherWrite).getCode()).isEqualTo(ResultCode.RESULT_CODE_NO_MATCH);
        assertThat(budget.getReservedBytes()).isZero();
    }

    @Test
    void writesThatReturnValuesEnterTheLogOnlyWhileTheirRepliesFitIntoALink() {
        List<Operation> writes = sendGetAndDeletes(100, 0);
        server.scheduler.runFor(1);

        assertThat(countProposedWrites()).isEqualTo(31);
        assertThat(writes)
                .allSatisfy(write ->
                        assertThat(leader.awaitResult(write).getCode()).isEqualTo(ResultCode.RESULT_CODE_NO_MATCH));
    }

    @Test
    void writesWithSmallReplyLimitsDoNotWait() {
        sendGetAndDeletes(1_000, 16 << 10);
        server.scheduler.runFor(1);

        assertThat(countProposedWrites()).isEqualTo(1_000);
    }

    /** A sender with a limit would take NO_REPLY_SPACE for the final result of all attempts. */
    @ParameterizedTest
    @ValueSource(ints = {0, Limits.MAX_VALUE_BYTES})
    void writeThatGetsNoReplySpaceIsRefusedUnapplied(int maxValueBytes) {
        Operation last = sendGetAndDeletes(40, maxValueBytes).get(39);

        server.scheduler.waitUntil(() -> !findResults(last).isEmpty(), TIMEOUT_MS);

        assertThat(findResults(last).get(0).getCode())
                .isEqualTo(
                        maxValueBytes == 0 ? ResultCode.RESULT_CODE_NO_REPLY_SPACE : ResultCode.RESULT_CODE_OVERLOADED);
        assertThat(countProposedWrites()).isLessThanOrEqualTo(32);
    }

    /** Small results let the scheduler expect more of them, but each of these reads may return 4 MiB. */
    @Test
    void readTransactionsInTheStoreAreLimitedByTheirLargestResults() {
        for (int index = 0; index < 100; index++) {
            leader.runOperation(createOperation(OperationKind.OPERATION_KIND_GET, KEY, ByteString.EMPTY));
        }
        var unused = server.disk.stallReads(TIMEOUT_MS);
        results.clear();
        ByteString read = Transaction.newBuilder()
                .addSteps(Steps.createStep(OperationKind.OPERATION_KIND_GET, KEY))
                .build()
                .toByteString();
        Operation last = null;
        for (int index = 0; index < 500; index++) {
            last = createOperation(OperationKind.OPERATION_KIND_READ_TRANSACTION, KEY, read);
            server.sendOperation(leader.shard, last);
        }

        assertThat(leader.awaitResult(last).getCode()).isEqualTo(ResultCode.RESULT_CODE_NO_REPLY_SPACE);
        assertThat(500 - results.size()).isEqualTo(32);
    }

    /** Each read returns at most 1 byte, but its repeated steps count as 4 MiB. */
    @Test
    void readTransactionsInTheStoreAreLimitedByTheirRepeatedSteps() {
        for (int index = 0; index < 100; index++) {
            leader.runOperation(createOperation(OperationKind.OPERATION_KIND_GET, KEY, ByteString.EMPTY));
        }
        var unused = server.disk.stallReads(TIMEOUT_MS);
        results.clear();
        ByteString read = Transaction.newBuilder()
                .addAllSteps(Collections.nCopies(32_769, Steps.createStep(OperationKind.OPERATION_KIND_GET, KEY)))
                .build()
                .toByteString();
        for (int index = 0; index < 120; index++) {
            server.sendOperation(
                    leader.shard,
                    createOperation(OperationKind.OPERATION_KIND_READ_TRANSACTION, KEY, read).toBuilder()
                            .setMaxValueBytes(1)
                            .build());
        }
        Operation last = createOperation(OperationKind.OPERATION_KIND_GET, KEY, ByteString.EMPTY);

        assertThat(leader.runOperation(last).getCode()).isEqualTo(ResultCode.RESULT_CODE_NO_REPLY_SPACE);
        assertThat(121 - results.size()).isEqualTo(32);
    }

    @Test
    void refusalInAnIncompleteRangeHasACodeOfThePreviousRelease() {
        Operation write = createOperation(OperationKind.OPERATION_KIND_DELETE, KEY, ByteString.EMPTY);

        server.context
                .replies()
                .sendResult(
                        sendUnconfirmed(write), Result.newBuilder().setCode(ResultCode.RESULT_CODE_INCOMPLETE_RANGE));

        Result result = leader.awaitResult(write);
        assertThat(result.getCode()).isEqualTo(ResultCode.RESULT_CODE_REPLICAS_DIFFER);
        assertThat(result.getIsIncompleteRange()).isTrue();
    }

    private List<Operation> sendGetAndDeletes(int count, int maxValueBytes) {
        List<Operation> writes = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            Step.Builder step = Steps.beginStep(
                    OperationKind.OPERATION_KIND_DELETE, ByteString.copyFromUtf8("{tag}" + index), ByteString.EMPTY);
            writes.add(createTransaction(Transaction.newBuilder().addSteps(step.setReturnsValue(true))).toBuilder()
                    .setMaxValueBytes(maxValueBytes)
                    .build());
            server.sendOperation(leader.shard, writes.get(index));
        }
        return writes;
    }

    private int countProposedWrites() {
        return leader.replica.proposals.stream()
                .mapToInt(entry -> Proposals.getEntry(entry.command(), entry.context())
                        .getWrites()
                        .getOperationsCount())
                .sum();
    }

    private Transaction.Builder beginWatch() {
        long time = leader.runOperation(createOperation(OperationKind.OPERATION_KIND_WATCH, KEY, ByteString.EMPTY))
                .getWatchTime();
        return Transaction.newBuilder()
                .addWatches(KeyWatch.newBuilder().setKey(KEY).setTime(time));
    }

    private PendingOperation sendUnconfirmed(Operation write) {
        PendingOperation pending = new PendingOperation(ScriptedServer.PEER, write, server.scheduler.getNowMs(), 0);
        leader.shard.onOperation(pending);
        server.takeMessage(
                message -> message.getDataReply().getUnconfirmedWritesList().contains(pending.getId()));
        return pending;
    }

    private void confirmWrite(PendingOperation pending, long confirmedTime) {
        server.context.replies().getWriteGuard().confirmWrites(List.of(pending.getId()), confirmedTime);
    }

    /** Also confirms the writes that ask for it. */
    private List<Result> findResults(Operation operation) {
        for (Envelope message : server.drainMessages(Envelope::hasDataReply)) {
            results.addAll(message.getDataReply().getResultsList());
            server.context
                    .replies()
                    .getWriteGuard()
                    .confirmWrites(
                            message.getDataReply().getUnconfirmedWritesList(),
                            message.getDataReply().getLogicalTime());
        }
        return results.stream()
                .filter(result -> result.getSequence() == operation.getSequence())
                .toList();
    }

    private Operation createTransaction(Transaction.Builder transaction) {
        return createOperation(
                OperationKind.OPERATION_KIND_TRANSACTION,
                KEY,
                transaction.build().toByteString());
    }

    private Operation createOperation(OperationKind kind, ByteString key, ByteString value) {
        return Operation.newBuilder()
                .setKind(kind)
                .setSession(1)
                .setSequence(++sequence)
                .setKey(key)
                .setValue(value)
                .setChecksum(RowChecksums.computeChecksum(key, value))
                .build();
    }

    private static Step.Builder createSet(ByteString key) {
        return Steps.beginStep(OperationKind.OPERATION_KIND_SET, key, VALUE)
                .setChecksum(RowChecksums.computeChecksum(key, VALUE));
    }

    private static Directive.Builder createDirective(long directiveSequence) {
        return Directive.newBuilder()
                .setTerm(1)
                .setSequence(directiveSequence)
                .setCoordinatorNode(ScriptedServer.PEER)
                .setChunkCount(1)
                .setInitialChunks(ChunkSpace.createRange(0, 1));
    }
}
