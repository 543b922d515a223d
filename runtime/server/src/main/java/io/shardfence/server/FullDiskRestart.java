package io.shardfence.server;

import io.shardfence.storage.StorageException;
import io.shardfence.storage.directory.StartupReserve;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a start that has failed on a full disk, as soon as there is space. See journal/bugs/sector-4.md. */
final class FullDiskRestart {
    private static final Logger LOG = LoggerFactory.getLogger(FullDiskRestart.class);
    private static final long POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private FullDiskRestart() {}

    /** Returns only if a lack of space does not explain {@code failure}. The JDK names that error only in localized text. */
    static void restartIfDiskIsFull(Path dataDirectory, Throwable failure) {
        StartupReserve reserve = new StartupReserve(dataDirectory);
        boolean isIoFailure = failure instanceof StorageException e
                ? !e.isCorruption() && e.getCause() != null
                : failure instanceof UncheckedIOException;
        if (!isIoFailure || !reserve.isDiskTooFull()) {
            return;
        }
        LOG.warn(
                "the disk is full, so the node starts again once {}: {}",
                reserve.describeRequiredSpace(),
                failure.getMessage());
        try {
            reserve.deleteFile();
            do {
                LockSupport.parkNanos(POLL_INTERVAL_NS);
            } while (reserve.isDiskTooFull());
            ProcessRestart.restartProcess();
        } catch (IOException e) {
            LOG.error("cannot start again: {}", e.toString());
        }
    }
}
