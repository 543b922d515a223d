package io.shardfence.shard.context;

import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.env.Scheduler;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositoryLocation;
import io.shardfence.protocol.wire.RepositorySecrets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/** The secrets of the active repository jobs, in this server's memory only. The coordinator's leader repeats them while a job is active. */
public final class JobSecrets {
    /** Covers an outage of the coordinators, after which the new leader needs them back. */
    private static final long IDLE_TIMEOUT_MS = 600_000;

    private static final int MAX_JOB_COUNT = 64;

    private final Scheduler scheduler;
    /** Least recently received first. */
    private final Map<String, Entry> entriesByJob = new LinkedHashMap<>();

    private record Entry(RepositorySecrets secrets, Scheduler.Cancellable idleTimer) {}

    public JobSecrets(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns empty until the secrets have arrived, which takes up to 2 s after a restart. */
    public Optional<RepositoryAccess> findAccess(String job, RepositoryLocation location) {
        return findSecrets(job).map(secrets -> Repositories.createAccess(location, secrets));
    }

    public Optional<RepositorySecrets> findSecrets(String job) {
        return Optional.ofNullable(entriesByJob.get(job)).map(Entry::secrets);
    }

    public void putSecrets(String job, RepositorySecrets secrets) {
        removeSecrets(job);
        if (entriesByJob.size() == MAX_JOB_COUNT) {
            removeSecrets(entriesByJob.keySet().iterator().next());
        }
        entriesByJob.put(job, new Entry(secrets, scheduler.schedule(IDLE_TIMEOUT_MS, () -> entriesByJob.remove(job))));
    }

    public void removeSecrets(String job) {
        Entry removed = entriesByJob.remove(job);
        if (removed != null) {
            removed.idleTimer().cancel();
        }
    }
}
