package io.shardfence.checker;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The period in which an acknowledged stop was certainly in effect.
 *
 * @param acknowledgement the first attempt that returned OK
 * @param endNs the first invocation of a start that released the stop, or may have
 * @param endUs the cluster time of that start, or a lower bound on it if its outcome is unknown
 * @param release the start whose outcome says that it released the stop
 */
record StopWindow(
        CommandRecord stop,
        CommandAttempt acknowledgement,
        long endNs,
        long endUs,
        @Nullable CommandAttempt release) {
    static List<StopWindow> findWindows(List<CommandRecord> commands) {
        List<StopWindow> windows = new ArrayList<>();
        for (CommandRecord record : commands) {
            if (record.command().kind() == OperatorCommand.Kind.STOP) {
                record.findDecision(CommandOutcome.Status.OK)
                        .ifPresent(acknowledgement -> windows.add(createWindow(record, acknowledgement, commands)));
            }
        }
        return windows;
    }

    private static StopWindow createWindow(
            CommandRecord stop, CommandAttempt acknowledgement, List<CommandRecord> commands) {
        long undecidedStartNs = Long.MAX_VALUE;
        for (CommandRecord start : commands) {
            if (!start.command().mayRelease(stop.command())) {
                continue;
            }
            CommandAttempt decision = start.findDecision().orElse(null);
            if (decision == null) {
                undecidedStartNs = Math.min(undecidedStartNs, start.getFirstInvokeNs());
            } else if (decision.outcome()
                    .releasedStops()
                    .contains(stop.command().id())) {
                return new StopWindow(
                        stop,
                        acknowledgement,
                        start.getFirstInvokeNs(),
                        decision.outcome().timeUs(),
                        decision);
            }
        }
        long endUs = undecidedStartNs == Long.MAX_VALUE ? Long.MAX_VALUE : findLastTimeUs(commands, undecidedStartNs);
        return new StopWindow(stop, acknowledgement, undecidedStartNs, endUs, null);
    }

    /** Returns the highest cluster time that a client had seen before {@code beforeNs}. */
    private static long findLastTimeUs(List<CommandRecord> commands, long beforeNs) {
        return commands.stream()
                .flatMap(record -> record.findDecision().stream())
                .filter(decision -> decision.completeNs() < beforeNs)
                .mapToLong(decision -> decision.outcome().timeUs())
                .max()
                .orElse(0);
    }

    String getId() {
        return stop.command().id();
    }

    long getTimeUs() {
        return acknowledgement.outcome().timeUs();
    }

    long getMapVersion() {
        return acknowledgement.outcome().mapVersion();
    }

    boolean contains(long invokeNs, long completeNs) {
        return acknowledgement.completeNs() < invokeNs && completeNs < endNs;
    }
}
