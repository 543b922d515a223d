package io.shardfence.checker;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks the outcomes of aborts against job states and against the ownership history. */
final class JobCheck {
    private final List<CommandRecord> commands;
    private final Findings findings;
    private final Map<String, List<CommittedChange>> changesByJob;
    private final Map<String, List<JobObservation>> observationsByJob;
    private final Map<String, OperatorCommand.Kind> begunJobs = new TreeMap<>();

    JobCheck(History history, List<CommandRecord> commands, Findings findings) {
        this.commands = commands;
        this.findings = findings;
        changesByJob = history.changes.stream()
                .filter(change -> !change.job().isEmpty())
                .collect(Collectors.groupingBy(CommittedChange::job, TreeMap::new, Collectors.toList()));
        observationsByJob = history.jobObservations.stream()
                .collect(Collectors.groupingBy(JobObservation::job, TreeMap::new, Collectors.toList()));
        for (CommandRecord record : commands) {
            if (isSuccessfulBegin(record)) {
                begunJobs.put(record.command().id(), record.command().kind());
            }
        }
    }

    static boolean isSuccessfulBegin(CommandRecord record) {
        OperatorCommand.Kind kind = record.command().kind();
        return (kind == OperatorCommand.Kind.RESHARD || kind == OperatorCommand.Kind.DRAIN)
                && record.findDecision(CommandOutcome.Status.OK).isPresent();
    }

    void checkJobs() {
        for (CommandRecord record : commands) {
            if (record.command().kind() == OperatorCommand.Kind.ABORT) {
                record.findDecision().ifPresent(this::checkAbort);
            }
        }
        observationsByJob.values().forEach(this::checkTerminalStateIsFinal);
        begunJobs.keySet().stream().filter(this::isReshard).forEach(this::checkAtomicity);
    }

    private void checkAbort(CommandAttempt abort) {
        String job = abort.command().target();
        switch (abort.outcome().status()) {
            case OK -> checkAcknowledgedAbort(abort, job);
            case TOO_LATE -> {
                findings.addEvidence(Promise.ABORT, "aborts that came too late", 1);
                checkObservations(abort, JobObservation.State.COMMITTED);
            }
            case NOT_FOUND -> {
                findings.addEvidence(Promise.ABORT, "aborts of unknown jobs", 1);
                if (begunJobs.containsKey(job) || changesByJob.containsKey(job)) {
                    findings.addViolation(Promise.ABORT, "job " + job + " began despite " + abort);
                }
            }
            default -> {}
        }
    }

    private void checkAcknowledgedAbort(CommandAttempt abort, String job) {
        findings.addEvidence(Promise.ABORT, "acknowledged aborts", 1);
        checkObservations(abort, JobObservation.State.ABORTED);
        // A drain keeps the moves that it committed before the abort.
        getChanges(job).stream()
                .filter(change ->
                        isReshard(job) || change.timeUs() > abort.outcome().timeUs())
                .findFirst()
                .ifPresent(change -> findings.addViolation(Promise.ABORT, change + " committed despite " + abort));
        for (CommandRecord other : commands) {
            if (other.command().kind() == OperatorCommand.Kind.ABORT
                    && other.command().target().equals(job)) {
                other.findDecision(CommandOutcome.Status.TOO_LATE)
                        .ifPresent(tooLate -> findings.addViolation(Promise.ABORT, tooLate + " contradicts " + abort));
            }
        }
    }

    private void checkObservations(CommandAttempt abort, JobObservation.State expectedState) {
        for (JobObservation observation : getObservations(abort.command().target())) {
            if (observation.isTerminal() || abort.completeNs() < observation.invokeNs()) {
                findings.addEvidence(Promise.ABORT, "job states compared with an abort's outcome", 1);
                if (observation.state() != expectedState) {
                    findings.addViolation(Promise.ABORT, observation + " contradicts " + abort);
                }
            }
        }
    }

    private void checkTerminalStateIsFinal(List<JobObservation> observations) {
        JobObservation terminal = observations.stream()
                .filter(JobObservation::isTerminal)
                .min(Comparator.comparingLong(JobObservation::completeNs))
                .orElse(null);
        if (terminal == null) {
            return;
        }
        observations.stream()
                .filter(other -> other.isTerminal() || terminal.completeNs() < other.invokeNs())
                .filter(other -> other.state() != terminal.state())
                .findFirst()
                .ifPresent(other -> findings.addViolation(Promise.ABORT, other + " contradicts " + terminal));
    }

    private void checkAtomicity(String job) {
        List<CommittedChange> changes = getChanges(job);
        if (changes.isEmpty()) {
            return;
        }
        findings.addEvidence(Promise.OWNERSHIP, "committed reshards", 1);
        if (changes.stream().mapToLong(CommittedChange::mapVersion).distinct().count() > 1) {
            findings.addViolation(Promise.OWNERSHIP, "reshard " + job + " committed at more than one map version");
        }
        if (getObservations(job).stream()
                .anyMatch(observation -> observation.state() == JobObservation.State.ABORTED)) {
            findings.addViolation(Promise.ABORT, "reshard " + job + " ended aborted despite " + changes.get(0));
        }
    }

    private boolean isReshard(String job) {
        return begunJobs.get(job) == OperatorCommand.Kind.RESHARD;
    }

    private List<CommittedChange> getChanges(String job) {
        return changesByJob.getOrDefault(job, List.of());
    }

    private List<JobObservation> getObservations(String job) {
        return observationsByJob.getOrDefault(job, List.of());
    }
}
