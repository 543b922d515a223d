package io.shardfence.shard.state;

import static io.shardfence.protocol.wire.MovePhase.MOVE_PHASE_COPY;
import static io.shardfence.protocol.wire.MovePhase.MOVE_PHASE_FREEZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.ShardEntryId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code restored} is the donor after a rollback: it applies some of the donor's entries, and then those of another leadership. */
class ShardHistoryTest {
    private static final CopyDirective COPY = ScriptedShard.createCopy(1, 0, 1, 1, MOVE_PHASE_COPY);

    private final ScriptedShard donor = new ScriptedShard(0);
    private final ScriptedShard restored = new ScriptedShard(0);
    private final ScriptedShard recipient = new ScriptedShard(1);
    private long sequence;

    ShardHistoryTest() {
        donor.leadershipId = 1;
        restored.leadershipId = 1;
        recipient.applyDirective(COPY);
    }

    @Test
    void donorResumesAtACursorOfItsHistoryAfterElectionsAndARestart() {
        donor.applyDirective(COPY);
        writeKey(donor, "copied");
        recipient.catchUp(1, donor);
        writeKey(donor, "pending");
        donor.leadershipId = 2;
        writeKey(donor, "later");

        donor.restoreFromCheckpoint();

        assertThat(canResume(donor)).isTrue();
    }

    @Test
    void donorDoesNotResumeAtAChangeCountThatItHasReachedAgain() {
        List.of(donor, restored).forEach(shard -> shard.applyDirective(COPY));
        recipient.catchUp(1, donor);
        writeKey(donor, "lost");
        recipient.catchUp(1, donor);
        restored.leadershipId = 2;

        for (int count = 0; count < 3; count++) {
            assertThat(canResume(restored)).isFalse();
            writeKey(restored, "new" + count);
        }
    }

    @Test
    void donorDoesNotResumeAScanThatHasReadALostWrite() {
        for (ScriptedShard shard : List.of(donor, restored)) {
            shard.writeRows(10, "value");
            shard.applyDirective(COPY);
        }
        recipient.applyBatch(1, donor.buildBatch(1, getCursor(), 1));
        assertThat(canResume(restored)).isTrue();
        sequence = 10;
        writeKey(donor, "lost");
        recipient.applyBatch(1, donor.buildBatch(1, getCursor(), 1));

        assertThat(getCursor().getChangeCount()).isZero();
        assertThat(canResume(restored)).isFalse();
    }

    @Test
    void donorDoesNotResumeACopyWhoseBeginningItHasLost() {
        writeKey(donor, "lost");
        donor.applyDirective(COPY);
        recipient.catchUp(1, donor);

        restored.leadershipId = 2;
        restored.applyDirective(COPY);

        assertThat(canResume(restored)).isFalse();
    }

    @Test
    void donorDoesNotResumeAnEarlierCopyWithTheSameId() {
        donor.applyDirective(COPY);
        recipient.catchUp(1, donor);
        donor.applyDirective();
        writeKey(donor, "untracked");

        donor.applyDirective(COPY);

        assertThat(canResume(donor)).isFalse();
    }

    @Test
    void copyOfAnEarlierReleaseResumesOnlyAtAnEmptyCursor() {
        for (ScriptedShard shard : List.of(donor, restored)) {
            shard.leadershipId = 0;
            shard.writeRows(10, "value");
            shard.applyDirective(COPY);
        }
        assertThat(canResume(restored)).isTrue();
        recipient.applyBatch(1, donor.buildBatch(1, getCursor(), 1));
        sequence = 10;
        writeKey(donor, "lost");
        recipient.applyBatch(1, donor.buildBatch(1, getCursor(), 1));

        restored.leadershipId = 1;
        assertThat(getCursor().getChangeCount()).isZero();
        assertThat(canResume(restored)).isFalse();
        writeKey(restored, "later");
        assertThat(canResume(restored)).isFalse();
    }

    @Test
    void prepareAndReceiptsOfTwoHistoriesDoNotMatchAtEqualChangeCounts() {
        List.of(donor, restored).forEach(shard -> shard.applyDirective(COPY));
        restored.leadershipId = 2;
        for (ScriptedShard shard : List.of(donor, restored)) {
            writeKey(shard, "key" + shard.leadershipId);
            shard.applyDirective(ScriptedShard.createCopy(1, 0, 1, 1, MOVE_PHASE_FREEZE));
        }
        recipient.catchUp(1, donor);

        assertThat(recipient.applyPrepare(1, restored.createSource(1).buildPrepare()))
                .isFalse();
        assertThat(recipient.applyPrepare(1, donor.createSource(1).buildPrepare()))
                .isTrue();
        assertThat(getReceiptEntry(recipient))
                .isEqualTo(getReceiptEntry(donor))
                .isNotEqualTo(getReceiptEntry(restored));
    }

    @Test
    void onlyTheOldestLeadershipsAreForgottenAcrossRestarts() {
        ShardEntryId first = recordEntry(1);
        ShardEntryId second = recordEntry(2);
        for (int index = 3; index <= ShardHistory.MAX_LEADERSHIP_COUNT; index++) {
            recordEntry(index);
        }
        donor.restoreFromCheckpoint();
        assertThat(donor.state.getHistory().containsEntry(first)).isTrue();

        recordEntry(ShardHistory.MAX_LEADERSHIP_COUNT + 1);
        donor.restoreFromCheckpoint();

        assertThat(donor.state.getHistory().containsEntry(first)).isFalse();
        assertThat(donor.state.getHistory().containsEntry(second)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {8, VersionRange.VERSION_9})
    void cutOutlastsAnyNumberOfElectionsFromVersion9(int version) {
        donor.clusterVersion = version;
        donor.applyDirective();
        ShardEntryId cut = recordEntry(10);
        donor.state.recordCut();
        ShardEntryId other = recordEntry(11);
        donor.restoreFromCheckpoint();

        for (int index = 12; index < 3 * ShardHistory.MAX_LEADERSHIP_COUNT; index++) {
            recordEntry(index);
        }
        donor.restoreFromCheckpoint();

        assertThat(donor.state.getHistory().containsEntry(cut)).isEqualTo(version >= VersionRange.VERSION_9);
        assertThat(donor.state.getHistory().containsEntry(other)).isFalse();
    }

    @Test
    void onlyTheOldestCutIsEvictedByLaterCuts() {
        donor.clusterVersion = VersionRange.VERSION_9;
        donor.applyDirective();
        List<ShardEntryId> cuts = new ArrayList<>();
        for (int index = 0; index <= ShardHistory.MAX_LEADERSHIP_COUNT; index++) {
            cuts.add(recordEntry(10 + index));
            donor.state.recordCut();
        }
        donor.restoreFromCheckpoint();

        assertThat(cuts)
                .filteredOn(cut -> !donor.state.getHistory().containsEntry(cut))
                .containsExactly(cuts.get(0));
    }

    @Test
    void entriesOfOneLeadershipCostOneStoreWriteForEachBatch() {
        FakeStateStore store = FakeStateStore.createEmpty(new FakeScheduler(1));
        ShardHistory history = new ShardHistory(store);
        for (long index = 1; index <= 100; index++) {
            history.beginEntry(1, index);
        }
        assertThat(store.getUncommittedByteCount()).isZero();

        history.saveChanges();

        assertThat(new ShardHistory(store).getCurrentEntry()).isEqualTo(history.getCurrentEntry());
    }

    /** The ids descend, so that their order in the store is not that of the log. */
    private ShardEntryId recordEntry(long index) {
        donor.state.getHistory().beginEntry(Long.MAX_VALUE - index, index);
        return donor.state.getHistory().getCurrentEntry();
    }

    private void writeKey(ScriptedShard shard, String key) {
        shard.writeRow(ScriptedShard.createWrite(++sequence, key, "value"));
    }

    private CopyCursor getCursor() {
        return recipient.getCopy(1).getCursor();
    }

    private boolean canResume(ScriptedShard shard) {
        return shard.createSource(1).canResumeAt(getCursor());
    }

    private static ShardEntryId getReceiptEntry(ScriptedShard shard) {
        return shard.state.createCopyReport(shard.getCopy(1)).getLastChange();
    }
}
