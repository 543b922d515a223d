package io.shardfence.protocol;

import io.shardfence.protocol.wire.LayerFinding;
import io.shardfence.protocol.wire.LayerFindings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Combines the results of the shares of a {@code CheckLayers}. */
public final class Findings {
    private Findings() {}

    /**
     * Returns {@code earlier} with the findings of one check, of which {@code shares} must have every share. A layer is verified only if
     * all shares say so, and damaged if any does. The result does not depend on their order, because a task's id is a hash of it.
     */
    public static LayerFindings addShares(LayerFindings earlier, List<LayerFindings> shares) {
        Map<String, LayerFinding> findingsByLayer = new TreeMap<>();
        for (LayerFindings share : shares) {
            share.getLayersList()
                    .forEach(finding -> findingsByLayer.merge(finding.getLayer(), finding, Findings::mergeFindings));
        }
        earlier.getLayersList().forEach(finding -> findingsByLayer.putIfAbsent(finding.getLayer(), finding));
        return earlier.toBuilder()
                .clearLayers()
                .addAllLayers(findingsByLayer.values())
                .build();
    }

    private static LayerFinding mergeFindings(LayerFinding first, LayerFinding second) {
        return first.toBuilder()
                .setFileDamage(selectDamage(first.getFileDamage(), second.getFileDamage()))
                .setRowDamage(selectDamage(first.getRowDamage(), second.getRowDamage()))
                .setVerified(first.getVerified() && second.getVerified())
                .build();
    }

    private static String selectDamage(String first, String second) {
        return first.compareTo(second) >= 0 ? first : second;
    }
}
