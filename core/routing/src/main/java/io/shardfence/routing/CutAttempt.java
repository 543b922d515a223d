package io.shardfence.routing;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.BackupReply;
import io.shardfence.protocol.wire.CutAction;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardCut;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.TakeCut;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * The client's side of the model in cut.pml. It asks for confirmations only after every shard has cut, so if no shard has
 * changed since its cut, all were unchanged at the moment between the two rounds.
 */
final class CutAttempt {
    /** A follower that is slower cannot take over the upload, but the cut does not need it. */
    private static final long FOLLOWER_TIMEOUT_MS = 300;

    private final ShardQueries queries;
    private final TakeCut request;
    private final List<ShardEntryId> baseCuts;
    private final long timeoutMs;
    private final Consumer<ClusterCut> callback;
    private final List<ShardCut> cuts;
    private Outcome outcome = Outcomes.createOk().build();
    private boolean unchanged = true;
    private boolean finished;

    CutAttempt(
            ShardQueries queries,
            TakeCut request,
            List<ShardEntryId> baseCuts,
            int shardCount,
            long timeoutMs,
            Consumer<ClusterCut> callback) {
        this.queries = queries;
        this.request = request;
        this.baseCuts = baseCuts;
        this.timeoutMs = timeoutMs;
        this.callback = callback;
        cuts = new ArrayList<>(Collections.nCopies(shardCount, ShardCut.getDefaultInstance()));
    }

    void start() {
        askLeaders(createQuery().setAction(CutAction.CUT_ACTION_PREPARE), this::prepareFollowers);
    }

    /** Ends the attempt at once, with the replicas that may have pinned a cut. */
    void cancelAttempt() {
        outcome = Outcomes.createRetryable("the cut was cancelled");
        finishAttempt();
    }

    private void prepareFollowers() {
        int[] pendingCount = {0};
        for (ShardCut cut : cuts) {
            for (int node : cut.getNodesList().subList(1, cut.getNodesCount())) {
                pendingCount[0]++;
                ShardQuery.Builder query = ShardQuery.newBuilder()
                        .setShard(cut.getShard())
                        .setBackup(createQuery().setAction(CutAction.CUT_ACTION_RETAIN));
                queries.sendToNode(node, query, FOLLOWER_TIMEOUT_MS, result -> {
                    if (--pendingCount[0] == 0) {
                        takeCuts();
                    }
                });
            }
        }
        if (pendingCount[0] == 0) {
            takeCuts();
        }
    }

    private void takeCuts() {
        askLeaders(createQuery().setTakeCut(request), this::confirmCuts);
    }

    private void confirmCuts() {
        askLeaders(createQuery().setAction(CutAction.CUT_ACTION_CONFIRM), this::finishAttempt);
    }

    private void finishAttempt() {
        if (!finished) {
            finished = true;
            callback.accept(new ClusterCut(outcome, List.copyOf(cuts), isOk() && unchanged));
        }
    }

    private void askLeaders(BackupQuery.Builder query, Runnable onSuccess) {
        if (finished) {
            return;
        }
        int[] pendingCount = {cuts.size()};
        for (int index = 0; index < cuts.size(); index++) {
            int shard = index;
            ShardQuery.Builder shardQuery = ShardQuery.newBuilder()
                    .setShard(shard)
                    .setBackup(query.setCutIndex(cuts.get(shard).getIndex()));
            if (query.hasTakeCut() && shard < baseCuts.size()) {
                shardQuery.getBackupBuilder().setBaseCut(baseCuts.get(shard));
            }
            queries.sendToLeader(shardQuery, timeoutMs, result -> {
                recordResult(shard, result);
                if (--pendingCount[0] > 0) {
                    return;
                }
                if (isOk()) {
                    onSuccess.run();
                } else {
                    finishAttempt();
                }
            });
        }
    }

    private void recordResult(int shard, QueryResult result) {
        BackupReply reply = result.reply().getBackup();
        if (result.reply().getCode() == ResultCode.RESULT_CODE_RESTORE_FENCE
                || result.reply().getCode() == ResultCode.RESULT_CODE_INCOMPLETE_RANGE) {
            outcome = Outcomes.createRejected(result.reason());
        } else if (!result.isOk()) {
            outcome = Outcomes.createRetryable(result.reason());
        } else if (reply.hasCut()) {
            cuts.set(shard, reply.getCut());
        } else {
            unchanged &= reply.getUnchanged();
        }
    }

    private boolean isOk() {
        return outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_OK;
    }

    private BackupQuery.Builder createQuery() {
        return BackupQuery.newBuilder().setBackupId(request.getBackupId());
    }
}
