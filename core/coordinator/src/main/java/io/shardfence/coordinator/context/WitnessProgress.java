package io.shardfence.coordinator.context;

import io.shardfence.coordinator.state.ClusterState;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.Blocker;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * What a majority of the witness shards has logged of this leadership, by their latest reports. A shard refuses every directive
 * that lacks a decision which it has logged, and two majorities share a shard. So coordinators that have lost a witnessed
 * action are never witnessed again. An action is named by its cluster time, which grows with each one.
 */
public record WitnessProgress(LeaderContext context) {
    /** An abort that finds no job promises that none can begin. */
    private static final Set<OutcomeStatus> PROMISING_STATUSES = EnumSet.of(
            OutcomeStatus.OUTCOME_STATUS_OK,
            OutcomeStatus.OUTCOME_STATUS_NOT_FOUND,
            OutcomeStatus.OUTCOME_STATUS_TOO_LATE);

    /** Returns whether {@code outcome} of {@code command} may be shown only once it is witnessed. A rejection promises nothing. */
    public static boolean needsWitnesses(Command command, Outcome outcome) {
        return (command.hasStop() || command.hasStart() || command.hasAbort())
                && PROMISING_STATUSES.contains(outcome.getStatus());
    }

    public List<Integer> getShards() {
        return context.state().getTopology().getWitnessShardsList();
    }

    /** Returns whether a majority has accepted a directive of this leadership that includes the action at {@code timeUs}. */
    public boolean isWitnessed(long timeUs) {
        int acceptedCount = 0;
        for (int shard : getShards()) {
            acceptedCount += context.hasAcceptedDirective(shard, timeUs) ? 1 : 0;
        }
        return context.rules().isWitnessQuorum(acceptedCount, getShards().size())
                && !context.state().isRolledBack();
    }

    /** Says which shards {@link #isWitnessed} waits for. */
    public String explainWait(long timeUs) {
        if (context.state().isRolledBack()) {
            return ClusterState.ROLLBACK_REASON;
        }
        return "waiting for a majority of the witness shards " + getShards() + ", of which " + listMissingShards(timeUs)
                + " have not logged the coordinators' latest decision";
    }

    public Outcome createRetryable(long timeUs) {
        return Outcomes.createRetryable(explainWait(timeUs)).toBuilder()
                .addBlockers(Blocker.newBuilder().setWitness(true).addAllShards(listMissingShards(timeUs)))
                .build();
    }

    private List<Integer> listMissingShards(long timeUs) {
        return getShards().stream()
                .filter(shard -> !context.hasAcceptedDirective(shard, timeUs))
                .toList();
    }
}
