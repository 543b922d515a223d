package io.shardfence.checker;

import java.util.List;

/** Judges a history against the promises, using nothing but what clients sent and got back. */
public final class HistoryChecker {
    private HistoryChecker() {}

    /** Checks a history to which nothing is being recorded any more. */
    public static CheckReport checkHistory(History history) {
        Findings findings = new Findings();
        synchronized (history) {
            List<CommandRecord> commands = CommandRecord.groupAttempts(history.commandAttempts);
            List<StopWindow> windows = StopWindow.findWindows(commands);
            OwnershipReplay replay = OwnershipReplay.replayHistory(history, windows, findings);
            new StopCheck(history, replay, findings).checkStops(commands, windows);
            new JobCheck(history, commands, findings).checkJobs();
            new CommandCheck(commands, findings).checkCommands();
            new SnapshotCheck(history, replay, findings).checkSnapshots(windows);
            new KeyCheck(history, findings).checkKeys();
            AtomicityCheck.checkPairs(history, findings);
            BackupCheck.checkBackups(history, findings);
            new LivenessCheck(history, commands, findings).checkLiveness();
        }
        return findings.createReport();
    }
}
