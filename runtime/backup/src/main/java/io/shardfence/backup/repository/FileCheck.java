package io.shardfence.backup.repository;

import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupPart;
import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.BlobSpan;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Checks that every file of some layers exists and has its size, without reading any rows. */
public final class FileCheck {
    private FileCheck() {}

    /** Throws an {@link io.shardfence.api.admin.AdminException} that names a missing or truncated file. */
    public static void checkLayers(Repository repository, List<BlobReference> layers)
            throws IOException, InterruptedException {
        for (BlobReference layer : layers) {
            ParallelTasks.runTasks(
                    repository.readBlob(layer, BackupLayer.parser()).getPartsList(), summary -> {
                        checkPart(repository, summary.getPart());
                        return summary;
                    });
        }
    }

    private static void checkPart(Repository repository, BlobReference reference) throws IOException {
        BackupPart part = repository.readBlob(reference, BackupPart.parser());
        Map<String, Long> sizes = repository.store.listFiles(
                reference.getFile().substring(0, reference.getFile().lastIndexOf('/')));
        for (BackupRun run : part.getRunsList()) {
            for (BlobSpan file : run.getFilesList()) {
                Long size = sizes.get(file.getBlob().getFile());
                long expectedSize = FileBuffer.getFileSize(file.getBlob());
                if (size == null || size != expectedSize) {
                    throw Repository.createDamage(
                            file.getBlob().getFile(),
                            size == null ? "is missing" : "has " + size + " bytes instead of " + expectedSize);
                }
            }
        }
    }
}
