package io.shardfence.coordinator.state;

import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.ObservedHolds;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Users;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.Hold;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.StartCommand;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The holds that a start releases, or the {@code refusal} with which it releases none. */
record HoldSelection(List<Hold> holds, @Nullable Outcome refusal) {
    /** {@code rejectsAmbiguous} is false only for the log entries of releases up to 0.6.2, whose results must not change. */
    static HoldSelection selectHolds(Collection<Hold> allHolds, Command command, boolean rejectsAmbiguous) {
        StartCommand start = command.getStart();
        List<Hold> matching =
                allHolds.stream().filter(hold -> matchesHold(start, hold)).toList();
        if (matching.isEmpty() && !start.getStopId().isEmpty()) {
            return new HoldSelection(
                    List.of(),
                    Outcomes.createRejected("stop " + start.getStopId() + " is unknown or was released before"));
        } else if (!start.getHold().isEmpty() || !start.getStopId().isEmpty()) {
            return new HoldSelection(matching, null);
        } else if (matching.isEmpty()) {
            return createRefusal(ObservedHolds.NO_DEFAULT_HOLD_REASON, allHolds);
        }
        List<Hold> own = matching.stream()
                .filter(hold -> Users.isSameCaller(hold.getCaller(), command.getCaller()))
                .toList();
        List<Hold> candidates = own.isEmpty() ? matching : own;
        Hold newest = candidates.get(candidates.size() - 1);
        boolean isPermitted = !own.isEmpty() || !start.getOnlyOwn() || ObservedHolds.isInitialHold(newest);
        if (!rejectsAmbiguous || (candidates.size() == 1 && isPermitted)) {
            return new HoldSelection(List.of(newest), null);
        }
        return createRefusal(
                command.getCaller() + " has " + own.size() + " of the " + matching.size()
                        + " default holds, so this start released none; name a stop by its id",
                allHolds);
    }

    private static HoldSelection createRefusal(String reason, Collection<Hold> allHolds) {
        return new HoldSelection(
                List.of(),
                Outcomes.createRejected(reason).toBuilder()
                        .addAllRemainingHolds(HoldLists.limitDetails(allHolds))
                        .build());
    }

    static boolean matchesHold(StartCommand start, Hold hold) {
        if (!start.getStopId().isEmpty()) {
            return hold.getStopId().equals(start.getStopId());
        }
        return hold.getName().equals(start.getHold().isEmpty() ? Defaults.HOLD_NAME : start.getHold())
                && (!start.hasObservedHolds()
                        || start.getObservedHolds().getStopIdsList().contains(hold.getStopId()));
    }
}
