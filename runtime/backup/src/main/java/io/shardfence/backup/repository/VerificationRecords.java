package io.shardfence.backup.repository;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.VerificationRecord;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Records in the repository which parts were read and found intact. A record expires after 15 to 30 days, depending on its part, so
 * that a nightly {@code verify --new} rotates through the older layers. See journal/decisions/verification-records.md.
 */
final class VerificationRecords {
    private static final long MIN_VALIDITY_US = TimeUnit.DAYS.toMicros(15);
    /** A record from further in the future is of a wrong clock, and would never expire. */
    private static final long MAX_CLOCK_OFFSET_US = TimeUnit.DAYS.toMicros(1);

    private final Repository repository;
    private final long nowUs;

    VerificationRecords(Repository repository) {
        this(repository, TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
    }

    VerificationRecords(Repository repository, long nowUs) {
        this.repository = repository;
        this.nowUs = nowUs;
    }

    /** Returns those of {@code parts} without a current record. */
    List<PartSummary> listUnverified(List<PartSummary> parts) throws IOException, InterruptedException {
        return ParallelTasks.runTasks(
                        parts, part -> isVerified(part) ? Optional.<PartSummary>empty() : Optional.of(part))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    void writeRecord(PartSummary part) throws IOException {
        repository.writeRecord(
                getFileName(part),
                VerificationRecord.newBuilder()
                        .setPartHash(part.getPart().getHash())
                        .setTimeUs(nowUs)
                        .build());
    }

    void deleteRecords(List<PartSummary> parts) throws IOException, InterruptedException {
        ParallelTasks.runTasks(parts, part -> {
            repository.store.deleteFile(getFileName(part));
            return part;
        });
    }

    private boolean isVerified(PartSummary part) throws IOException {
        long validityUs = MIN_VALIDITY_US + Math.floorMod(part.getPart().getHash(), MIN_VALIDITY_US);
        try {
            return repository
                    .findAvailableRecord(getFileName(part), VerificationRecord.parser())
                    .filter(record -> record.getPartHash() == part.getPart().getHash()
                            && record.getTimeUs() > nowUs - validityUs
                            && record.getTimeUs() < nowUs + MAX_CLOCK_OFFSET_US)
                    .isPresent();
        } catch (AdminException e) {
            // A damaged record only makes the part be read again.
            return false;
        }
    }

    /** It lies beside the part's files, so a prune deletes it with them. */
    private static String getFileName(PartSummary part) {
        return FileCheck.getDirectory(part.getPart()) + "/verified";
    }
}
