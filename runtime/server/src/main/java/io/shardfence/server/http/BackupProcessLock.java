package io.shardfence.server.http;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends each {@link BackupProcess} with its node, and lets the node's next process wait for that exit. */
public final class BackupProcessLock {
    /** The system property that gives a child process its node's data directory. */
    public static final String DIRECTORY_PROPERTY = "shardfence.parentDataDirectory";

    private static final Logger LOG = LoggerFactory.getLogger(BackupProcessLock.class);
    private static final String FILE_NAME = "backup-process.lock";

    private BackupProcessLock() {}

    /** Runs in the child. It holds a shared lock until its exit, and exits at the end of its {@link BackupLease}. */
    public static void attachToNode(Path dataDirectory) throws IOException {
        FileLock lock = FileChannel.open(dataDirectory.resolve(FILE_NAME), CREATE, READ, WRITE)
                .lock(0, Long.MAX_VALUE, true);
        // This write throws if the node has ended already, in which case its next process may not have seen the lock.
        new FileOutputStream(FileDescriptor.out).write('\n');
        CompletableFuture<Void> leaseEnd = BackupLease.acquireLease(System.in);
        if (leaseEnd.isDone()) {
            exitProcess(lock);
        }
        Thread exiter = new Thread(
                () -> {
                    leaseEnd.join();
                    exitProcess(lock);
                },
                "lease-exit");
        exiter.setDaemon(true);
        exiter.start();
    }

    /** Runs in the node before it starts any child. Blocks until the children of its earlier processes have exited. */
    static void awaitOrphans(Path dataDirectory) {
        try (FileChannel channel = FileChannel.open(dataDirectory.resolve(FILE_NAME), WRITE)) {
            if (channel.tryLock() == null) {
                LOG.info("the backup routes wait for the exit of a command that holds {}", FILE_NAME);
                channel.lock();
            }
        } catch (NoSuchFileException e) {
            // No child has run.
        } catch (IOException e) {
            LOG.warn("cannot lock {} in {}: {}", FILE_NAME, dataDirectory, e.toString());
        }
    }

    /** Shutdown hooks run as after SIGTERM, so a backup releases its hold. */
    @SuppressWarnings("SystemExitOutsideMain")
    private static void exitProcess(FileLock lock) {
        CompletableFuture.delayedExecutor(BackupLease.EXIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS, Runnable::run)
                .execute(() -> Runtime.getRuntime().halt(1));
        try {
            System.exit(1);
        } finally {
            // The garbage collector would close an unreachable channel.
            Reference.reachabilityFence(lock);
        }
    }
}
