package io.shardfence.bench;

import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.wire.Hold;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The untimed stop with which a run keeps chunks where they are. On a loader that sends no commands it does nothing. */
final class RunHold {
    private final RunContext run;
    private final CommandRecorder commands;
    private CommandRecorder.@Nullable Call stop;

    RunHold(RunContext run, CommandRecorder commands) {
        this.run = run;
        this.commands = commands;
    }

    void setHeld(boolean isHeld) {
        if (isHeld && stop == null && run.share().isOperator()) {
            stop = commands.sendStop();
        } else if (!isHeld && stop != null) {
            commands.releaseStop(stop);
            stop = null;
        }
    }

    /** With preloaded rows, chunks move only within a phase, because moving them back takes long. */
    void setBetweenPhases() {
        setHeld(run.getKeys().hasRows());
    }

    /** Takes the place of the hold under which a cluster is created, and of any that a killed run has left. */
    void replaceEarlierHolds() {
        List<Hold> holds = run.share().isOperator() ? run.control().getStatus().getHoldsList() : List.of();
        setBetweenPhases();
        holds.stream()
                .filter(hold -> Set.of(Defaults.HOLD_NAME, CommandRecorder.HOLD).contains(hold.getName()))
                .forEach(hold -> commands.releaseStop(hold.getStopId()));
    }
}
