package io.shardfence.backup.repository;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.BackupManifest;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.VerifyItem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Verifies one share of a backup. A job runs the shares on the servers, and a command without a cluster on its own threads. */
public final class BackupVerifier {
    private final Repository repository;
    private final VerificationRecords records;
    private final Consumer<String> notices;
    /** The items that run in one process share the layers that a reader holds. */
    private final Map<String, BackupReader> readersByBackup = new HashMap<>();

    public BackupVerifier(Repository repository, Consumer<String> notices) {
        this(repository, new VerificationRecords(repository), notices);
    }

    BackupVerifier(Repository repository, VerificationRecords records, Consumer<String> notices) {
        this.repository = repository;
        this.records = records;
        this.notices = notices;
    }

    /** Returns the rows that it has read. Throws an {@link AdminException} that names a missing, truncated, corrupt or foreign file. */
    public RowCounter verifyItem(VerifyItem item) throws IOException, InterruptedException {
        Catalog catalog = new Catalog(repository);
        String id = item.getSpec().getBackup();
        try {
            return verifyShare(catalog.readManifest(id), item);
        } catch (AdminException e) {
            // A prune deletes the manifest before the files, so their absence is damage only while it exists.
            List<String> ids = catalog.listBackupIds();
            if (!ids.contains(id)) {
                throw Failures.createRetryable("a prune has deleted backup " + id + " during its verification");
            }
            String newestId = Collections.max(ids);
            String reason = e.getOutcome().getReason();
            throw !newestId.equals(id) && sharesDamage(catalog, newestId, reason)
                    ? Failures.createRejected(reason + "; " + Repositories.formatNewestDamage(newestId) + " too")
                    : e;
        }
    }

    /** Returns whether backup {@code id} has the layer that {@code reason} names, and a quick check of that layer fails. */
    private boolean sharesDamage(Catalog catalog, String id, String reason) throws IOException, InterruptedException {
        List<BlobReference> layers;
        try {
            layers = catalog.readManifest(id).getLayersList().stream()
                    .filter(layer -> reason.contains(FileCheck.getDirectory(layer) + "/"))
                    .toList();
        } catch (AdminException e) {
            // A prune may have deleted it since the listing.
            return false;
        }
        try {
            records.requireNoDamage(FileCheck.checkParts(repository, FileCheck.listParts(repository, layers)));
            return false;
        } catch (AdminException e) {
            return true;
        }
    }

    private RowCounter verifyShare(BackupManifest manifest, VerifyItem item) throws IOException, InterruptedException {
        RowCounter counter = new RowCounter();
        if (item.getRecords()) {
            for (PartSummary part : selectShare(listWhollyReadParts(manifest), item)) {
                writeRecord(part);
            }
            return counter;
        }
        List<PartSummary> share =
                FileCheck.listShare(repository, manifest.getLayersList(), item.getIndex(), item.getItemCount());
        List<PartSummary> damagedParts = FileCheck.checkParts(repository, share);
        if (item.getSpec().getQuick()) {
            records.requireNoDamage(damagedParts);
            return counter;
        }
        readDamaged(damagedParts);
        if (item.getSpec().getOnlyNew()) {
            readUnverified(share, counter);
        } else {
            readRows(manifest, item, counter);
        }
        return counter;
    }

    /** Reads parts with a record of damage again, and deletes that record if they are intact. Throws as {@link #readUnverified} does. */
    private void readDamaged(List<PartSummary> parts) throws IOException, InterruptedException {
        for (PartSummary part : parts) {
            FileCheck.readPart(repository, part, new RowCounter());
            try {
                records.deleteDamageRecord(part);
            } catch (IOException e) {
                notices.accept("warning: cannot record that a file is no longer corrupt: " + e.getMessage());
            }
        }
    }

    /** Reads and records those of {@code parts} without a current record. Throws an {@link AdminException} that names a damaged file. */
    void readUnverified(List<PartSummary> parts, RowCounter counter) throws IOException, InterruptedException {
        for (PartSummary part : records.listUnverified(parts)) {
            FileCheck.readPart(repository, part, counter);
            writeRecord(part);
        }
    }

    private void readRows(BackupManifest manifest, VerifyItem item, RowCounter counter)
            throws IOException, InterruptedException {
        BackupReader reader = getReader(manifest);
        int slicesPerPart = reader.getSlicesPerPart(item.getItemCount());
        for (int slice = item.getIndex(); slice < slicesPerPart * reader.getPartCount(); slice += item.getItemCount()) {
            reader.readSlice(slice, slicesPerPart, counter);
        }
    }

    private synchronized BackupReader getReader(BackupManifest manifest) throws IOException {
        BackupReader reader = readersByBackup.get(manifest.getBackupId());
        if (reader == null) {
            reader = new BackupReader(repository, manifest);
            readersByBackup.put(manifest.getBackupId(), reader);
        }
        return reader;
    }

    /** A merged read skips what lies below a part that is not incremental. */
    private List<PartSummary> listWhollyReadParts(BackupManifest manifest) throws IOException {
        List<PartSummary> parts = new ArrayList<>();
        for (BlobReference layer : manifest.getLayersList()) {
            List<PartSummary> layerParts = FileCheck.listParts(repository, List.of(layer));
            parts.addAll(layerParts);
            if (layerParts.stream().anyMatch(part -> !part.getIncremental() && part.getChunksCount() > 0)) {
                break;
            }
        }
        return parts;
    }

    private static List<PartSummary> selectShare(List<PartSummary> parts, VerifyItem item) {
        return FileCheck.selectShare(parts, item.getIndex(), item.getItemCount());
    }

    private void writeRecord(PartSummary part) {
        try {
            records.writeRecord(part);
        } catch (IOException e) {
            notices.accept(
                    "warning: cannot record the verification in the repository, so `verify --new` and `backup prune` will read these files again");
        }
    }
}
