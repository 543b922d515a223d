package io.shardfence.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.coordinator.fixture.Specs;
import io.shardfence.fakes.Commands;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyState;
import io.shardfence.protocol.wire.CopyWaitReason;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.MoveSummary;
import io.shardfence.protocol.wire.MovesQuery;
import io.shardfence.protocol.wire.UpdateJobCommand;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReshardCatchUpTest {
    private static final int DONOR_COUNT = 6;
    private static final long RATE = 6 << 20;

    private final CoordinatorCluster cluster =
            new CoordinatorCluster(Specs.createSpec(3, 1, 1, 1, 1, 1, 1, 0).setMaxConcurrentMoves(2));
    private final Set<Integer> scannedDonors = new TreeSet<>();
    private final Set<Integer> caughtUpDonors = new TreeSet<>();
    private final Map<Integer, CopyWaitReason> waitReasons = new TreeMap<>();

    private long remainingByteCount = 8 << 20;

    ReshardCatchUpTest() {
        cluster.shards.donorLineEditor = (copy, line) -> {
            boolean isCaughtUp = caughtUpDonors.contains(copy.getDonor()) && !copy.getCatchUpDeferred();
            if (line.getState() == CopyState.COPY_STATE_CAUGHT_UP && !isCaughtUp) {
                line.setState(CopyState.COPY_STATE_COPYING)
                        .setScanned(scannedDonors.contains(copy.getDonor()))
                        .setRemainingByteCount(remainingByteCount)
                        .setAwaitingCredit(true)
                        .setWaitReason(waitReasons.getOrDefault(copy.getDonor(), CopyWaitReason.COPY_WAIT_REASON_NONE));
            }
        };
        cluster.runSuccessfully(Commands.createReshard("job", "0%..100%", DONOR_COUNT));
        cluster.releaseInitialHold();
    }

    @Test
    void catchUpIsDeferredUntilEveryCopyIsScanned() {
        scannedDonors.addAll(List.of(0, 1, 2, 3, 4));
        cluster.scheduler.runFor(5_000);
        assertThat(listCopies()).hasSize(DONOR_COUNT).allMatch(CopyDirective::getCatchUpDeferred);

        scannedDonors.add(5);
        IntStream.range(0, DONOR_COUNT).forEach(caughtUpDonors::add);

        cluster.waitUntilCommitted("job");
    }

    @Test
    void smallCatchUpsObeyTheLimitOfConcurrentMoves() {
        remainingByteCount = 100;

        scanAllCopies();

        assertThat(listCopies()).filteredOn(copy -> !copy.getCatchUpDeferred()).hasSize(2);
    }

    @Test
    void afterAStopAndAFailoverOnlyAsManyCopiesSendAsStatusSays() {
        scanAllCopies();
        cluster.runSuccessfully(Commands.createStop("stop"));
        cluster.runSuccessfully(Commands.createStart("start"));
        cluster.stepDown();
        cluster.scheduler.runFor(2_000);

        assertThat(listCopies()).filteredOn(copy -> !copy.getCatchUpDeferred()).hasSize(2);
        assertThat(cluster.getStatus().getMovesInFlight()).isEqualTo(2);
        assertThat(cluster.runRequest(AdminRequest.newBuilder().setMoves(MovesQuery.getDefaultInstance()))
                        .getMoves()
                        .getMovesList())
                .extracting(MoveSummary::getPhase)
                .containsExactlyInAnyOrder("copying", "copying", "scanned", "scanned", "scanned", "scanned");
    }

    @Test
    void slotThatPassesFromACommitToACatchUpCountsOnce() {
        CoordinatorCluster busy =
                new CoordinatorCluster(Specs.createSpec(3, 1, 1, 0).setMaxConcurrentMoves(1));
        busy.shards.prepares = false;
        busy.shards.donorLineEditor = (copy, line) -> {
            if (copy.getDonor() == 0) {
                line.setState(CopyState.COPY_STATE_COPYING).setScanned(true).setRemainingByteCount(8 << 20);
            }
        };
        busy.runSuccessfully(Commands.createReshard("job", "0%..50%", 2));
        busy.releaseInitialHold();
        busy.scheduler.runFor(2_000);
        // The drain takes the only slot, and its move waits for a receipt.
        busy.runSuccessfully(Commands.createJobUpdate(
                "pause", UpdateJobCommand.newBuilder().setJob("job").setPaused(true)));
        busy.runSuccessfully(Commands.createDrain("drain", 1));
        busy.waitUntil(() -> !busy.shards.getFrozenMoves(1).isEmpty());
        busy.runSuccessfully(Commands.createResume("resume", "job"));
        busy.scheduler.runFor(200);
        busy.setSyncDelayMs(50);
        busy.shards.prepares = true;

        for (int count = 0; count < 200; count++) {
            assertThat(busy.getStatus().getMovesInFlight()).isEqualTo(1);
            busy.scheduler.runFor(5);
        }
        assertThat(busy.getView().getMovesCommitted()).isEqualTo(1);
    }

    @Test
    void nothingFreezesWhileACopyHasFallenBehindAgain() {
        caughtUpDonors.addAll(List.of(0, 1, 2, 3, 4));
        scanAllCopies();
        caughtUpDonors.remove(0);
        waitReasons.put(0, CopyWaitReason.COPY_WAIT_REASON_HOT_ROWS);
        cluster.scheduler.runFor(1_000);
        caughtUpDonors.add(5);
        cluster.scheduler.runFor(3_000);

        assertThat(listCopies()).allMatch(copy -> copy.getPhase() == MovePhase.MOVE_PHASE_COPY);
        assertThat(cluster.getJob("job").getWaitingFor()).startsWith("rows of shard 0 that change faster");
        caughtUpDonors.add(0);
        cluster.waitUntilCommitted("job");
    }

    @Test
    void nothingFreezesOnAnOldReport() {
        caughtUpDonors.addAll(List.of(0, 1, 2, 3, 4));
        scanAllCopies();
        cluster.shards.silentShards.add(0);
        cluster.scheduler.runFor(600);
        caughtUpDonors.add(5);
        cluster.scheduler.runFor(1_000);

        assertThat(listCopies()).allMatch(copy -> copy.getPhase() == MovePhase.MOVE_PHASE_COPY);
    }

    @Test
    void throttleCoversCatchUpsAndIsSharedAmongTheCopiesThatCanSend() {
        cluster.runSuccessfully(Commands.createJobUpdate(
                "throttle", UpdateJobCommand.newBuilder().setJob("job").setBytesPerSecond(RATE)));
        scanAllCopies();
        List<CopyDirective> senders =
                listCopies().stream().filter(copy -> !copy.getCatchUpDeferred()).toList();
        assertThat(senders).extracting(CopyDirective::getBytesPerSecond).containsExactly(RATE / 2, RATE / 2);

        waitReasons.put(senders.get(1).getDonor(), CopyWaitReason.COPY_WAIT_REASON_QUEUED);
        cluster.scheduler.runFor(1_000);

        assertThat(cluster.shards.getOutgoingCopies(senders.get(0).getDonor()))
                .extracting(CopyDirective::getBytesPerSecond)
                .containsExactly(RATE);
    }

    private void scanAllCopies() {
        IntStream.range(0, DONOR_COUNT).forEach(scannedDonors::add);
        cluster.scheduler.runFor(5_000);
    }

    private List<CopyDirective> listCopies() {
        return IntStream.range(0, DONOR_COUNT)
                .boxed()
                .flatMap(donor -> cluster.shards.getOutgoingCopies(donor).stream())
                .toList();
    }
}
