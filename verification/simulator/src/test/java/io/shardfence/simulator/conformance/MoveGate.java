package io.shardfence.simulator.conformance;

import io.shardfence.fakes.FakeNetwork;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.MovePhase;
import java.util.HashSet;
import java.util.Set;

/**
 * Drops the messages that cause a move's later steps until a replay allows them. Every one of them is sent again, so
 * this is ordinary message loss to the code.
 */
final class MoveGate implements FakeNetwork.MessageFilter {
    private final Set<Integer> shardsAllowedToApply = new HashSet<>();
    private boolean allowsCommit;
    private boolean allowsClose;

    void allowCommit() {
        allowsCommit = true;
    }

    void allowApplyCommit(int shard) {
        shardsAllowedToApply.add(shard);
    }

    void allowClose() {
        allowsClose = true;
    }

    @Override
    public boolean accept(int sender, int receiver, Lane lane, Envelope message) {
        boolean carriesCommit = message.getDirective().getCopiesList().stream()
                .anyMatch(copy -> copy.getPhase() == MovePhase.MOVE_PHASE_COMMITTED);
        return (allowsCommit || !reportsState(message, CopyState.COPY_STATE_PREPARED))
                && (allowsClose || !reportsState(message, CopyState.COPY_STATE_APPLIED))
                && (!carriesCommit
                        || shardsAllowedToApply.contains(message.getDirective().getShard()));
    }

    private static boolean reportsState(Envelope message, CopyState state) {
        return message.getShardReport().getCopiesList().stream().anyMatch(copy -> copy.getState() == state);
    }
}
