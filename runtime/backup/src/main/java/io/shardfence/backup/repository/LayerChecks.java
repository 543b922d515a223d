package io.shardfence.backup.repository;

import io.shardfence.api.admin.AdminException;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.CheckLayers;
import io.shardfence.protocol.wire.LayerFindings;
import io.shardfence.protocol.wire.PartSummary;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks the files and verification records of layers for one prune. It skips what the servers have just found in their shares. */
public final class LayerChecks {
    private final Repository repository;
    private final VerificationRecords records;
    private final Set<String> completeLayers;
    private final Set<String> verifiedLayers;

    LayerChecks(Repository repository, LayerFindings findings) {
        this.repository = repository;
        records = new VerificationRecords(repository);
        completeLayers = new HashSet<>(findings.getCompleteLayersList());
        verifiedLayers = Set.copyOf(findings.getVerifiedLayersList());
    }

    /** Damage only leaves its layer out of the result, because the plan decides whether it matters. */
    public static LayerFindings checkShare(Repository repository, CheckLayers item)
            throws IOException, InterruptedException {
        VerificationRecords records = new VerificationRecords(repository);
        LayerFindings.Builder findings = LayerFindings.newBuilder();
        for (BlobReference layer : item.getLayersList()) {
            try {
                List<PartSummary> share = FileCheck.selectShare(
                        FileCheck.listParts(repository, List.of(layer)), item.getIndex(), item.getItemCount());
                FileCheck.checkParts(repository, share);
                findings.addCompleteLayers(layer.getFile());
                if (records.listUnverified(share).isEmpty()) {
                    findings.addVerifiedLayers(layer.getFile());
                }
            } catch (AdminException e) {
                // The plan checks this layer itself, and names the file.
            }
        }
        return findings.build();
    }

    /** Throws an {@link AdminException} that names a missing or truncated file. */
    void requireFiles(BlobReference layer) throws IOException, InterruptedException {
        if (!completeLayers.contains(layer.getFile())) {
            FileCheck.checkLayers(repository, List.of(layer));
            completeLayers.add(layer.getFile());
        }
    }

    /** As {@link #requireFiles}, because a record does not show that its files still exist. Returns the parts without a current record. */
    List<PartSummary> listUnverified(BlobReference layer) throws IOException, InterruptedException {
        requireFiles(layer);
        return verifiedLayers.contains(layer.getFile())
                ? List.of()
                : records.listUnverified(FileCheck.listParts(repository, List.of(layer)));
    }
}
