package io.shardfence.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.ClusterHistory;
import io.shardfence.protocol.wire.HistoryStatus;
import org.junit.jupiter.api.Test;

class HistoriesTest {
    private static final long WINDOW_ID = 99;
    private static final ClusterHistory ROOT =
            ClusterHistory.newBuilder().setId(10).build();

    @Test
    void restoreOfVolumesEndsTheAncestorsWhoseDisksMayRejoin() {
        ClusterHistory restored = createChild(createChild(ROOT, 11, 0), 12, WINDOW_ID);
        ClusterHistory last = createChild(createChild(restored, 13, 0), 14, 0);

        assertThat(Histories.listAncestorIds(last)).containsExactly(13L, 12L, 11L, 10L);
        assertThat(Histories.listAncestorIds(last))
                .filteredOn(id -> Histories.isRecoveredFrom(last, id))
                .containsExactly(13L, 12L);
        assertThat(Histories.listAncestorIds(restored)).noneMatch(id -> Histories.isRecoveredFrom(restored, id));
    }

    @Test
    void oldestAncestorsAreDropped() {
        ClusterHistory history = ROOT;
        for (long id = 11; id < 100; id++) {
            history = createChild(history, id, 0);
        }

        assertThat(Histories.listAncestorIds(history))
                .hasSize(Histories.MAX_ANCESTOR_COUNT + 1)
                .startsWith(98L, 97L);
    }

    @Test
    void lostNodesApplyToAncestorsButNotToDescendantsOrOtherBranches() {
        ClusterHistory child = createChild(ROOT, 11, 0);
        ClusterHistory grandchild = createChild(child, 12, WINDOW_ID);

        assertThat(appliesLostNodes(grandchild, false, ROOT)).isTrue();
        assertThat(appliesLostNodes(child, true, grandchild)).isFalse();
        assertThat(appliesLostNodes(child, true, createChild(ROOT, 20, WINDOW_ID)))
                .isFalse();
    }

    @Test
    void lostNodesApplyToAnUnknownHistoryOnlyFromAVerifiedNodeWithAParent() {
        ClusterHistory withoutAncestors =
                ClusterHistory.newBuilder().setId(12).setParentId(11).build();

        assertThat(appliesLostNodes(withoutAncestors, true, ROOT)).isTrue();
        assertThat(appliesLostNodes(withoutAncestors, false, ROOT)).isFalse();
        assertThat(appliesLostNodes(ROOT, true, withoutAncestors)).isFalse();
    }

    private static boolean appliesLostNodes(ClusterHistory own, boolean isVerified, ClusterHistory peer) {
        return Histories.appliesLostNodes(
                HistoryStatus.newBuilder()
                        .setHistory(own)
                        .setVerified(isVerified)
                        .build(),
                peer);
    }

    private static ClusterHistory createChild(ClusterHistory parent, long id, long windowId) {
        return Histories.addAncestors(
                ClusterHistory.newBuilder()
                        .setId(id)
                        .setParentId(parent.getId())
                        .setWindowId(windowId)
                        .build(),
                parent);
    }
}
