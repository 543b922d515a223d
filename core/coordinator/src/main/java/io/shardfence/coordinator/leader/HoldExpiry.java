package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.state.CommandActions;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Hold;

/** Releases a hold after its {@code release_after_ms} with an ordinary start, which its owner and the audit log see. */
final class HoldExpiry {
    private final LeaderContext context;
    private final Proposer proposer;
    private boolean proposing;

    HoldExpiry(LeaderContext context, Proposer proposer) {
        this.context = context;
        this.proposer = proposer;
    }

    void onTick() {
        for (Hold hold : context.state().getHolds()) {
            if (!proposing
                    && hold.hasReleaseAfterMs()
                    && (context.getNowUs() - hold.getSinceUs()) / 1000 >= hold.getReleaseAfterMs()) {
                Command.Builder start = Command.newBuilder()
                        .setId("expiry-"
                                + Long.toHexString(context.env().random().nextLong()))
                        .setCaller("the coordinator, after release_after_ms");
                start.getStartBuilder().setStopId(hold.getStopId());
                proposing =
                        proposer.proposeNow(CommandActions.createAction(start.build()), result -> proposing = false);
            }
        }
    }
}
