package io.shardfence.coordinator.leader;

import io.shardfence.coordinator.context.HoldReceipts;
import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.context.Proposer;
import io.shardfence.coordinator.state.CommandActions;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CoordinatorAction;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.HoldAge;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Releases a hold after its {@code release_after_ms} with an ordinary start, which its owner and the audit log see.
 * The cluster time can jump forward, so the age is measured on the monotonic clock, and logged for later leaders.
 * The age of any other hold is logged whenever it has doubled, so that a start can tell after a restart that the hold is older than itself.
 */
final class HoldExpiry {
    private static final long LOG_INTERVAL_MS = 500;
    private static final long FIRST_LOGGED_AGE_MS = 10_000;

    private final LeaderContext context;
    private final Proposer proposer;
    private final HoldReceipts receipts;
    /** By stop id, the latest monotonic time at which the hold can have been placed. */
    private final Map<String, Long> startTimesMs = new LinkedHashMap<>();

    private boolean proposing;

    HoldExpiry(LeaderContext context, Proposer proposer, HoldReceipts receipts) {
        this.receipts = receipts;
        this.context = context;
        this.proposer = proposer;
    }

    void onTick() {
        if (context.state().isRolledBack()) {
            return;
        }
        startTimesMs.keySet().removeIf(stopId -> !context.state().holds.hasHold(stopId));
        long nowMs = context.getNowMs();
        List<HoldAge> unloggedAges = new ArrayList<>();
        for (Hold hold : context.state().getHolds()) {
            long loggedAgeMs = context.state().holds.getLoggedAgeMs(hold.getStopId());
            if (!hold.hasReleaseAfterMs()) {
                long minAgeMs = receipts.getMinAgeMs(hold.getStopId(), nowMs);
                if (minAgeMs >= Math.max(FIRST_LOGGED_AGE_MS, 2 * loggedAgeMs)) {
                    unloggedAges.add(createAge(hold, minAgeMs));
                }
                continue;
            }
            long ageMs = nowMs - startTimesMs.computeIfAbsent(hold.getStopId(), stopId -> nowMs - loggedAgeMs);
            if (ageMs >= hold.getReleaseAfterMs()) {
                proposeIfIdle(createRelease(hold));
            } else if (ageMs - loggedAgeMs >= LOG_INTERVAL_MS) {
                unloggedAges.add(createAge(hold, ageMs));
            }
        }
        if (!unloggedAges.isEmpty()) {
            proposeIfIdle(CoordinatorAction.newBuilder()
                    .setRecordTime(true)
                    .addAllHoldAges(unloggedAges)
                    .build());
        }
    }

    private static HoldAge createAge(Hold hold, long ageMs) {
        return HoldAge.newBuilder().setStopId(hold.getStopId()).setAgeMs(ageMs).build();
    }

    private CoordinatorAction createRelease(Hold hold) {
        Command.Builder start = Command.newBuilder()
                .setId("expiry-" + Long.toHexString(context.env().random().nextLong()))
                .setCaller("the coordinator, after release_after_ms");
        start.getStartBuilder().setStopId(hold.getStopId());
        return CommandActions.createAction(start.build());
    }

    private void proposeIfIdle(CoordinatorAction action) {
        if (!proposing) {
            proposing = proposer.proposeNow(action, result -> proposing = false);
        }
    }
}
