package io.shardfence.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeTableFiles.Damage;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.transfer.TransferCluster.Node;
import io.shardfence.transfer.TransferCluster.Outcome;
import io.shardfence.transfer.TransferCluster.Result;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableTransfersTest {
    private static final int FILE_BYTES = (4 << 20) + 123;
    private static final long LINK_RATE = 4 << 20;

    private final TransferCluster cluster = new TransferCluster(1);
    private final Node donor = cluster.addNode();
    private final Node first = cluster.addNode();
    private final Node second = cluster.addNode();
    private final Node third = cluster.addNode();
    private final ByteString bytes = cluster.createBytes(FILE_BYTES);
    private final TableFile table = donor.files.addExport(bytes);

    TableTransfersTest() {
        cluster.network.setDefaultProfile(LinkProfile.LAN.withBytesPerSecond(LINK_RATE));
    }

    @Test
    void chainTakesAsLongAsOneHopAndNoLinkCarriesTheFileTwice() {
        Result last = third.fetch(table, second, first, donor);
        Result middle = second.fetch(table, first, donor);
        cluster.scheduler.runFor(100);
        long startMs = cluster.scheduler.getNowMs();
        Result head = first.fetch(table, donor);

        assertFetched(first, head);
        assertFetched(second, middle);
        assertFetched(third, last);
        assertThat(cluster.scheduler.getNowMs() - startMs).isLessThan(1_150);
        assertThat(List.of(donor, first, second)).allMatch(node -> node.getSentByteCount() == FILE_BYTES);
    }

    @Test
    void temporaryAndPartialFilesAreGoneAfterRestart() {
        assertFetched(first, first.fetch(table, donor));
        second.fetch(table, donor).awaitBytes(FILE_BYTES / 2);
        first.restart();
        second.restart();

        assertThat(first.files.listIds()).isEmpty();
        assertThat(second.files.listIds()).isEmpty();
    }

    @Test
    void fileFetchedFromTheLocalExportOutlivesIt() {
        assertFetched(donor, donor.fetch(table, donor));

        donor.files.deleteExport(table.getId());

        assertThat(donor.files.has(table.getId())).isTrue();
    }

    @Test
    void fetchMayFollowACancelledOneAtOnce() {
        Result cancelled = first.fetch(table, donor);
        cancelled.awaitBytes(FILE_BYTES / 2);

        cancelled.fetch.cancel();

        assertFetched(first, first.fetch(table, donor));
        assertThat(cancelled.outcome).isEqualTo(Outcome.PENDING);
    }

    @Test
    void cancelFreesTheFileAndItsReservation() {
        Result result = first.fetch(table, donor);
        result.awaitBytes(FILE_BYTES / 2);
        assertThat(first.files.getReservedByteCount()).isPositive();
        result.fetch.cancel();
        cluster.scheduler.runFor(1_000);

        assertThat(first.files.getReservedByteCount()).isZero();
        assertThat(first.files.listIds()).isEmpty();
        assertThat(result.outcome).isEqualTo(Outcome.PENDING);
    }

    @Test
    void crashOfTheSourceCostsOnlyTheBytesInFlight() {
        assertFetched(first, first.fetch(table, donor));
        long startMs = cluster.scheduler.getNowMs();
        Result result = second.fetch(table, first, donor);
        result.awaitBytes(FILE_BYTES / 2);
        first.process.crash();

        assertFetched(second, result);
        assertThat(second.getReceivedByteCount()).isLessThan(FILE_BYTES * 11L / 10);
        assertThat(cluster.scheduler.getNowMs() - startMs).isLessThan(1_150);
    }

    @Test
    void silentSourceDelaysOnlyTheFirstFile() {
        first.process.powerOff();
        assertFetched(second, second.fetch(table, first, donor));
        long startMs = cluster.scheduler.getNowMs();
        TableFile smallTable = donor.files.addExport(cluster.createBytes(100));

        assertThat(second.fetch(smallTable, first, donor).await()).isEqualTo(Outcome.FETCHED);
        assertThat(cluster.scheduler.getNowMs() - startMs).isLessThan(20);
    }

    @Test
    void fetchResumesWhenItsOnlySourceRestarts() {
        assertFetched(first, first.fetch(table, donor));
        Result result = second.fetch(table, first);
        result.awaitBytes(FILE_BYTES / 2);
        first.process.crash();
        cluster.scheduler.runFor(3_000);
        assertThat(result.fetch.getWaitReason()).isEqualTo(Fetch.WaitReason.SOURCE);
        first.start();
        first.fetch(table, donor);

        assertFetched(second, result);
        assertThat(second.getReceivedByteCount()).isLessThan(FILE_BYTES * 11L / 10);
    }

    @Test
    void nodesThatNameEachOtherFirstReachTheDonor() {
        Result firstResult = first.fetch(table, second, donor);
        Result secondResult = second.fetch(table, first, donor);

        assertFetched(first, firstResult);
        assertFetched(second, secondResult);
    }

    @ParameterizedTest
    @EnumSource(Damage.class)
    void damagedSourceNeverYieldsAVerifiedFile(Damage damage) {
        assertFetched(first, first.fetch(table, donor));
        first.files.damageFile(table.getId(), damage);

        assertThat(second.fetch(table, first).await()).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(second.files.listIds()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"LOST", "TORN"})
    void sourceThatCannotReadItsFileIsAbandoned(Damage damage) {
        assertFetched(first, first.fetch(table, donor));
        first.files.damageFile(table.getId(), damage);

        assertFetched(second, second.fetch(table, first, donor));
    }

    @ParameterizedTest
    @EnumSource(Damage.class)
    void fileDamagedWhileDownIsFetchedAgain(Damage damage) {
        assertFetched(first, first.fetch(table, donor));
        first.files.damageFile(table.getId(), damage);
        first.restart();

        assertFetched(first, first.fetch(table, donor));
    }

    @Test
    void fileThatIsCorruptAtEverySourceIsUnavailable() {
        donor.files.damageFile(table.getId(), Damage.CORRUPT);
        Result head = first.fetch(table, donor);
        Result tail = second.fetch(table, first, donor);

        assertThat(List.of(head.await(), tail.await())).containsOnly(Outcome.UNAVAILABLE);
        assertThat(List.of(first, second)).allMatch(node -> node.files.listIds().isEmpty());
    }

    @Test
    void missingFileIsUnavailableSoonerThanOneAtASilentSource() {
        donor.process.powerOff();
        Result missing = first.fetch(table, third);
        Result silent = second.fetch(table, third, donor);

        assertThat(missing.await()).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(cluster.scheduler.getNowMs()).isBetween(1_000L, 1_200L);
        assertThat(silent.await()).isEqualTo(Outcome.UNAVAILABLE);
        assertThat(cluster.scheduler.getNowMs()).isGreaterThanOrEqualTo(Download.GIVE_UP_MS);
    }

    @Test
    void fullDiskRefusesTheFetchOrEndsIt() {
        first.disk.setCapacity(0);
        assertThat(first.fetch(table, donor).await()).isEqualTo(Outcome.NO_SPACE);
        assertThat(donor.getSentByteCount()).isZero();

        Result result = second.fetch(table, donor);
        result.awaitBytes(FILE_BYTES / 2);
        second.disk.setCapacity(0);
        assertThat(result.await()).isEqualTo(Outcome.NO_SPACE);
        assertThat(second.files.getReservedByteCount()).isZero();
    }

    @Test
    void stalledDiskStopsTheRequestsWithoutEndingTheFetch() {
        TableFile largeTable = donor.files.addExport(cluster.createBytes(4 * FILE_BYTES));
        first.disk.stall(2 * Download.GIVE_UP_MS);
        Result result = first.fetch(largeTable, donor);
        cluster.scheduler.runFor(Download.GIVE_UP_MS + 1_000);

        assertThat(result.fetch.getWaitReason()).isEqualTo(Fetch.WaitReason.DISK);
        assertThat(first.getReceivedByteCount())
                .isLessThan(Downloads.MAX_WRITING_PIECE_COUNT * Limits.MAX_PIECE_BYTES + (1 << 20));
        assertThat(result.await()).isEqualTo(Outcome.FETCHED);
    }

    @Test
    void rateLimitCapsTheBytesIntoANode() {
        TableFile otherTable = second.files.addExport(cluster.createBytes(FILE_BYTES));
        first.pacer.setRateLimit(1 << 20);
        Result result = first.fetch(table, donor);
        first.fetch(otherTable, second);
        cluster.scheduler.runFor(4_000);

        assertThat(first.getReceivedByteCount()).isBetween((4L << 20) * 99 / 100, (4L << 20) * 101 / 100);
        assertThat(result.fetch.getWaitReason()).isEqualTo(Fetch.WaitReason.OPERATOR_RATE);
    }

    @Test
    void fetchWaitsForASourceWhoseRateLimitHasALongDebt() {
        donor.pacer.setRateLimit(1 << 20);
        cluster.scheduler.runFor(100);
        donor.pacer.charge(Direction.OUTBOUND, (2 * Download.GIVE_UP_MS / 1_000) << 20);
        Result result = first.fetch(table, donor);
        cluster.scheduler.runFor(2 * Download.GIVE_UP_MS);

        assertThat(result.await()).isEqualTo(Outcome.FETCHED);
    }

    @Test
    void rateLimitCapsTheBytesOutOfANode() {
        donor.pacer.setRateLimit(1 << 20);
        List<Result> results = List.of(first.fetch(table, donor), second.fetch(table, donor));
        cluster.scheduler.runFor(4_000);

        assertThat(donor.getSentByteCount()).isBetween((4L << 20) * 99 / 100, (4L << 20) * 101 / 100);
        assertThat(results).allMatch(result -> result.await() == Outcome.FETCHED);
        assertThat(donor.getSentByteCount()).isEqualTo(2L * FILE_BYTES);
    }

    @Test
    void sourceRateLimitIsReportedBeforeTheFirstPiece() {
        donor.pacer.setRateLimit(2_000);
        donor.pacer.charge(Direction.OUTBOUND, 300_000);
        Result result = first.fetch(table, donor);
        cluster.scheduler.runFor(2_000);

        assertThat(first.getReceivedByteCount()).isZero();
        assertThat(result.fetch.getWaitReason()).isEqualTo(Fetch.WaitReason.OPERATOR_RATE);
    }

    @Test
    void windowFillsALinkWithALongRoundTrip() {
        cluster.network.setDefaultProfile(
                LinkProfile.LAN.withBytesPerSecond(LINK_RATE).withDelayUs(100_000, 100_500));
        Result result = first.fetch(donor.files.addExport(cluster.createBytes(10 * FILE_BYTES)), donor);
        cluster.scheduler.runFor(4_000);
        long startByteCount = result.fetch.getReceivedByteCount();

        cluster.scheduler.runFor(4_000);

        assertThat(result.fetch.getReceivedByteCount() - startByteCount).isGreaterThan(4 * LINK_RATE * 8 / 10);
    }

    @Test
    void filesThatQueueForASlowRelayComeFromTheDonor() {
        List<TableFile> tables = Stream.generate(() -> donor.files.addExport(cluster.createBytes(FILE_BYTES)))
                .limit(4)
                .toList();
        tables.forEach(file -> first.fetch(file, donor).await());
        cluster.network.setProfile(first.id, second.id, LinkProfile.LAN.withBytesPerSecond(LINK_RATE / 10));
        List<Result> results =
                tables.stream().map(file -> second.fetch(file, first, donor)).toList();
        assertThat(results).allMatch(result -> result.await() == Outcome.FETCHED);
        assertThat(first.getSentByteCount()).isLessThan(2L * FILE_BYTES);
    }

    @Test
    void windowOfAFasterLinkIsForgottenDuringAPause() {
        cluster.network.setDefaultProfile(LinkProfile.LAN.withBytesPerSecond(50 * LINK_RATE));
        first.fetch(donor.files.addExport(cluster.createBytes(4 * FILE_BYTES)), donor)
                .await();
        cluster.network.setDefaultProfile(LinkProfile.LAN.withBytesPerSecond(LINK_RATE));
        cluster.scheduler.runFor(30_000);
        Result result = first.fetch(table, donor);
        while (result.outcome == Outcome.PENDING) {
            cluster.scheduler.runFor(1);
            assertThat(cluster.network.getQueuedBytes(donor.id, first.id, Lane.TABLE))
                    .isLessThan(128 << 10);
        }
        assertFetched(first, result);
    }

    @Test
    void snapshotFileOvertakesAnEarlierCopy() {
        Result copy = first.fetch(donor.files.addExport(cluster.createBytes(FILE_BYTES)), donor);
        copy.awaitBytes(FILE_BYTES / 4);
        Result snapshot = cluster.new Result();

        first.transfers.fetchSnapshotTable(table, donor.id, snapshot);

        assertFetched(first, snapshot);
        assertThat(copy.fetch.getReceivedByteCount()).isLessThan(FILE_BYTES / 3);
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 12})
    void windowFillsTheLinkAndKeepsItsQueueNearTheBudget(long budgetMs) {
        first.pacer.setClusterBudgetUs(1000 * budgetMs);
        Result result = first.fetch(donor.files.addExport(cluster.createBytes(6 * FILE_BYTES)), donor);
        result.awaitBytes(FILE_BYTES);

        long maxQueuedBytes = 0;
        for (int elapsedMs = 0; elapsedMs < 4_000; elapsedMs++) {
            cluster.scheduler.runFor(1);
            maxQueuedBytes = Math.max(maxQueuedBytes, cluster.network.getQueuedBytes(donor.id, first.id, Lane.TABLE));
        }

        assertThat(result.fetch.getReceivedByteCount() - FILE_BYTES).isGreaterThan(4 * LINK_RATE * 9 / 10);
        assertThat(1000 * maxQueuedBytes / LINK_RATE).isBetween(budgetMs / 2, budgetMs * 3 / 2);
    }

    private void assertFetched(Node node, Result result) {
        assertThat(result.await()).isEqualTo(Outcome.FETCHED);
        assertThat(bytes.equals(node.files.getBytes(table.getId()))).isTrue();
    }
}
