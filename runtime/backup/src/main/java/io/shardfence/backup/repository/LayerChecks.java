package io.shardfence.backup.repository;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.api.backup.RowCounter;
import io.shardfence.protocol.Findings;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.CheckLayers;
import io.shardfence.protocol.wire.LayerFinding;
import io.shardfence.protocol.wire.LayerFindings;
import io.shardfence.protocol.wire.PartSummary;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers one task's questions about layers from the findings of all servers, without any I/O. It assumes that a layer without a finding
 * is intact, and collects such layers. So the task's conclusion is valid only if {@link #findRequiredCheck} is empty.
 */
public final class LayerChecks {
    private final Map<String, LayerFinding> findingsByLayer = new HashMap<>();
    private final Set<BlobReference> uncheckedLayers = new LinkedHashSet<>();
    private final Set<BlobReference> unreadLayers = new LinkedHashSet<>();

    private final long minRecordTimeUs;

    /** A verification from before {@code minRecordTimeUs} does not count. */
    LayerChecks(LayerFindings findings, long minRecordTimeUs) {
        this.minRecordTimeUs = minRecordTimeUs;
        findings.getLayersList().forEach(finding -> findingsByLayer.put(finding.getLayer(), finding));
    }

    /** Returns a finding for each layer of {@code item}. Damage is no failure, because the task that requires the check decides whether it matters. */
    public static LayerFindings checkShare(Repository repository, CheckLayers item, Consumer<String> notices)
            throws IOException, InterruptedException {
        VerificationRecords records =
                new VerificationRecords(repository).excludeRecordsBefore(item.getMinRecordTimeUs());
        BackupVerifier verifier = new BackupVerifier(repository, records, notices);
        LayerFindings.Builder findings = LayerFindings.newBuilder();
        for (BlobReference layer : item.getLayersList()) {
            LayerFinding.Builder finding = findings.addLayersBuilder().setLayer(layer.getFile());
            List<PartSummary> share;
            List<PartSummary> damagedParts;
            try {
                share = FileCheck.listShare(repository, List.of(layer), item.getIndex(), item.getItemCount());
                damagedParts = FileCheck.checkParts(repository, share);
            } catch (AdminException e) {
                finding.setFileDamage(e.getOutcome().getReason());
                continue;
            }
            try {
                // Otherwise every prune would read the rest of a damaged layer, for as long as that is retained.
                records.requireNoDamage(damagedParts);
                if (item.getReadsRows()) {
                    verifier.readUnverified(share, new RowCounter());
                }
                finding.setVerified(
                        item.getReadsRows() || records.listUnverified(share).isEmpty());
            } catch (AdminException e) {
                finding.setRowDamage(e.getOutcome().getReason());
            }
        }
        return findings.build();
    }

    /** Runs all shares of {@code check} in this process, and returns {@code earlier} with their findings. */
    static LayerFindings checkLocally(
            Repository repository, CheckLayers check, LayerFindings earlier, Consumer<String> notices)
            throws IOException, InterruptedException {
        // A share checks its files on several threads, but reads its rows on one.
        CheckLayers.Builder item =
                check.toBuilder().setItemCount(check.getReadsRows() ? ParallelTasks.THREAD_COUNT : 1);
        return Findings.addShares(
                earlier,
                ParallelTasks.runTasks(
                        IntStream.range(0, item.getItemCount())
                                .mapToObj(index -> item.setIndex(index).build())
                                .toList(),
                        ReaderThreads.getThreadCount(Runtime.getRuntime().maxMemory(), 1, 0),
                        share -> checkShare(repository, share, notices)));
    }

    /** Returns the check that tests the assumptions made so far. Rows are read last, because a record or a missing file may spare that. */
    Optional<CheckLayers> findRequiredCheck() {
        boolean readsRows = uncheckedLayers.isEmpty();
        return Optional.of(CheckLayers.newBuilder()
                        .addAllLayers(readsRows ? unreadLayers : uncheckedLayers)
                        .setReadsRows(readsRows)
                        .setMinRecordTimeUs(minRecordTimeUs)
                        .build())
                .filter(check -> check.getLayersCount() > 0);
    }

    /** Throws an {@link AdminException} that names a missing or truncated file. */
    void requireFiles(BlobReference layer) {
        LayerFinding finding = findFinding(layer);
        if (finding != null && !finding.getFileDamage().isEmpty()) {
            throw Failures.createRejected(finding.getFileDamage());
        }
    }

    /** Names a missing, truncated or corrupt file of {@code layers}. If none is known, the parts without a verification record must be read. */
    Optional<String> findDamage(List<BlobReference> layers) {
        Optional<String> damage = findKnownDamage(layers);
        if (damage.isEmpty()) {
            for (BlobReference layer : layers) {
                LayerFinding finding = findFinding(layer);
                if (finding != null && !finding.getVerified()) {
                    unreadLayers.add(layer);
                }
            }
        }
        return damage;
    }

    /** As {@link #findDamage}, but requires no rows to be read. */
    Optional<String> findKnownDamage(List<BlobReference> layers) {
        for (BlobReference layer : layers) {
            LayerFinding finding = findFinding(layer);
            if (finding != null) {
                String damage = finding.getFileDamage().isEmpty() ? finding.getRowDamage() : finding.getFileDamage();
                if (!damage.isEmpty()) {
                    return Optional.of(damage);
                }
            }
        }
        return Optional.empty();
    }

    private @Nullable LayerFinding findFinding(BlobReference layer) {
        LayerFinding finding = findingsByLayer.get(layer.getFile());
        if (finding == null) {
            uncheckedLayers.add(layer);
        }
        return finding;
    }
}
