package io.shardfence.simulator.cluster;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.ActionEffects;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.state.ShardState;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes elections, coordinator actions and directives to the timeline. */
final class TimelineWriter implements ClusterObserver {
    private final Timeline timeline;

    TimelineWriter(Timeline timeline) {
        this.timeline = timeline;
    }

    @Override
    public void onCoordinatorAction(SimulatedNode node, long term, CoordinatorAction action, boolean accepted) {
        timeline.addLine(() -> "coordinator " + (accepted ? "applies " : "refuses ")
                + Timeline.formatMessage(action.toBuilder().clearEffects()) + describeEffects(action.getEffects()));
    }

    @Override
    public void onShardEntry(SimulatedNode node, ShardState state, ShardEntry entry, boolean accepted) {
        if (entry.hasDirective()) {
            int shard = state.getShard();
            timeline.addLine(() -> "shard " + shard + (accepted ? " applies " : " refuses ")
                    + describeDirective(entry.getDirective()));
        }
    }

    @Override
    public void onElection(SimulatedNode node, int group, long term) {
        timeline.addLine(() -> node + " leads " + (group == Groups.COORDINATOR ? "the coordinators" : "shard " + group)
                + " in term " + term);
    }

    private static String describeEffects(ActionEffects effects) {
        Stream<String> opened = effects.getOpenedMovesList().stream()
                .map(move -> "opens move " + move.getMoveId() + " on copy " + move.getCopyId());
        Stream<String> committed = effects.getCommittedMovesList().stream()
                .map(move -> "commits move " + move.getMoveId() + " as map version " + effects.getMapVersion());
        Stream<String> aborted = effects.getAbortedMoveIdsList().stream().map(move -> "aborts move " + move);
        Stream<String> outcomes = effects.getOutcomesList().stream()
                .map(reply -> reply.getId() + " is " + reply.getOutcome().getStatus());
        return Stream.of(opened, committed, aborted, outcomes)
                .flatMap(texts -> texts)
                .map(text -> "; " + text)
                .collect(Collectors.joining());
    }

    private static String describeDirective(Directive directive) {
        return "directive " + directive.getTerm() + "." + directive.getSequence() + " "
                + directive.getCopiesList().stream()
                        .map(copy -> "copy " + copy.getCopyId() + " move " + copy.getMoveId() + " " + copy.getPhase())
                        .toList();
    }
}
