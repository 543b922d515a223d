package io.shardfence.backup.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.VerificationRecord;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Records in the repository which parts were read and found intact or corrupt. A verification record expires after 15 to 30 days, depending on its part, so
 * that a nightly {@code verify --new} rotates through the older layers. See journal/decisions/verification-records.md.
 */
final class VerificationRecords {
    private static final long MIN_VALIDITY_US = TimeUnit.DAYS.toMicros(15);
    /** A record from further in the future is of a wrong clock, and would never expire. */
    private static final long MAX_CLOCK_OFFSET_US = TimeUnit.DAYS.toMicros(1);

    private static final String VERIFIED_NAME = "verified";
    private static final String DAMAGED_NAME = "damaged";
    private static final int MAX_NAME_BYTES = 64;

    private final Repository repository;
    private final long minTimeUs;
    private final long nowUs;

    VerificationRecords(Repository repository) {
        this(repository, TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
    }

    VerificationRecords(Repository repository, long nowUs) {
        this(repository, nowUs, Long.MIN_VALUE);
    }

    private VerificationRecords(Repository repository, long nowUs, long minTimeUs) {
        this.minTimeUs = minTimeUs;
        this.repository = repository;
        this.nowUs = nowUs;
    }

    /** Returns a view in which no record from before {@code timeUs} is current. */
    VerificationRecords excludeRecordsBefore(long timeUs) {
        return new VerificationRecords(repository, nowUs, timeUs);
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

    /**
     * Withdraws the verification of the part to which the corrupt {@code file} belongs. The record of the damage outweighs a delayed
     * verification record, and makes the next backup a full one. Every check reads the other kinds of files, so they need none.
     */
    void recordDamage(String file) {
        if (!file.startsWith(Repository.DATA_FILE_PREFIX, file.lastIndexOf('/'))) {
            return;
        }
        try {
            // The deletion comes first, because it succeeds in a full repository, and release 0.7.0 knows only that
            // record.
            repository.store.deleteFile(getSibling(file, VERIFIED_NAME));
            repository.store.writeFile(
                    getDamageFile(file), ByteString.copyFromUtf8(file.substring(file.lastIndexOf('/') + 1)));
        } catch (IOException e) {
            // The reader may lack the permission to write. It fails with the damage, and a prune reads what it depends
            // on.
        }
    }

    /** For a part that was read and found intact, as after its file was restored from a copy. */
    void deleteDamageRecord(PartSummary part) throws IOException {
        repository.store.deleteFile(getDamageFile(part.getPart().getFile()));
    }

    /** Throws an {@link AdminException} unless {@code damagedParts}, a result of {@link FileCheck#checkParts}, is empty. */
    void requireNoDamage(List<PartSummary> damagedParts) throws IOException {
        for (PartSummary part : damagedParts) {
            byte[] name =
                    repository.store.readRange(getDamageFile(part.getPart().getFile()), 0, MAX_NAME_BYTES);
            if (name != null) {
                throw Repository.createDamage(
                        getSibling(part.getPart().getFile(), new String(name, UTF_8)),
                        "is corrupt, as an earlier read has found");
            }
        }
    }

    /** Returns the record of damage to the part that has {@code file}. */
    static String getDamageFile(String file) {
        return getSibling(file, DAMAGED_NAME);
    }

    private boolean isVerified(PartSummary part) throws IOException {
        long validityUs = MIN_VALIDITY_US + Math.floorMod(part.getPart().getHash(), MIN_VALIDITY_US);
        try {
            return repository
                    .findAvailableRecord(getFileName(part), VerificationRecord.parser())
                    .filter(record -> record.getPartHash() == part.getPart().getHash()
                            && record.getTimeUs() > nowUs - validityUs
                            && record.getTimeUs() >= minTimeUs
                            && record.getTimeUs() < nowUs + MAX_CLOCK_OFFSET_US)
                    .isPresent();
        } catch (AdminException e) {
            // A damaged record only makes the part be read again.
            return false;
        }
    }

    /** It lies beside the part's files, so a prune deletes it with them. */
    private static String getFileName(PartSummary part) {
        return getSibling(part.getPart().getFile(), VERIFIED_NAME);
    }

    private static String getSibling(String file, String name) {
        return file.substring(0, file.lastIndexOf('/') + 1) + name;
    }
}
