package io.shardfence.backup.job;

import io.shardfence.backup.repository.Repository;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one job's S3 repository open between a server's uploads. To open it takes a new client and two requests, and the upload of a small
 * shard only three. Thread-safe.
 */
final class SharedRepository {
    private static final long IDLE_TIMEOUT_SECONDS = 5;

    private @Nullable Entry current;

    /** An open repository. It is closed once it is neither current nor in use. */
    final class Entry {
        final Repository repository;
        private final RepositoryAccess access;
        private int userCount = 1;
        private long releaseCount;

        private Entry(RepositoryAccess access, Repository repository) {
            this.access = access;
            this.repository = repository;
        }

        /** Offers the repository, which must have the job's marker, to later callers. */
        void share() {
            synchronized (SharedRepository.this) {
                if (current != null) {
                    current.retire();
                }
                current = this;
            }
        }

        /** After a failure the next upload opens and checks the repository again. */
        void release(boolean hasFailed) {
            synchronized (SharedRepository.this) {
                userCount--;
                long idleReleaseCount = ++releaseCount;
                if (hasFailed || !equals(current)) {
                    retire();
                } else if (userCount == 0) {
                    CompletableFuture.delayedExecutor(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                            .execute(() -> retireIfIdle(idleReleaseCount));
                }
            }
        }

        private void retireIfIdle(long idleReleaseCount) {
            synchronized (SharedRepository.this) {
                if (equals(current) && userCount == 0 && releaseCount == idleReleaseCount) {
                    retire();
                }
            }
        }

        private void retire() {
            current = equals(current) ? null : current;
            if (userCount == 0) {
                repository.close();
            }
        }
    }

    /** The caller must release the result. */
    synchronized Optional<Entry> acquireEntry(RepositoryAccess access) {
        Optional<Entry> entry = Optional.ofNullable(current).filter(found -> found.access.equals(access));
        entry.ifPresent(found -> found.userCount++);
        return entry;
    }

    /** The result takes over {@code repository}, and the caller must release it. */
    Entry createEntry(RepositoryAccess access, Repository repository) {
        return new Entry(access, repository);
    }
}
