package io.shardfence.api.salvage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.api.salvage.Salvage.ReplicaReader;
import io.shardfence.httpapi.RowLineWriter;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.PositionRange;
import io.shardfence.protocol.wire.RaftBranch;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.SalvagePage;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SalvageTest {
    private static final PositionRange LOWER_HALF = createRange(0, Long.MAX_VALUE);
    private static final PositionRange UPPER_HALF = createRange(Long.MIN_VALUE, -1);
    private static final PositionRange ALL_POSITIONS = createRange(0, -1);
    private static final ReplicaReader DEAD_REPLICA = request -> CompletableFuture.failedFuture(new IOException());

    @Test
    void rangeThatNoReplicaHasIsLost() throws Exception {
        for (PositionRange extent : List.of(LOWER_HALF, UPPER_HALF)) {
            Salvage salvage = salvageRange(ALL_POSITIONS, createReplica(extent, createIndexes(9, 9)));

            assertThat(salvage.getLostRanges()).containsExactly(extent.equals(LOWER_HALF) ? UPPER_HALF : LOWER_HALF);
            assertThat(salvage.getRowCount()).isEqualTo(listKeys(extent).size());
        }
    }

    @Test
    void incompleteRangeIsLostAlthoughItsRowsAreSaved() throws Exception {
        SalvagePage.Builder page = createIndexes(9, 9).addAllIncompletePositions(List.of(Long.MIN_VALUE, -1L));

        Salvage salvage = salvageRange(ALL_POSITIONS, createReplica(ALL_POSITIONS, page));

        assertThat(salvage.getLostRanges()).containsExactly(UPPER_HALF);
        assertThat(salvage.getRowCount()).isEqualTo(listKeys(ALL_POSITIONS).size());
    }

    @Test
    void rowsThatTheMapGivesToAnotherShardAreOmitted() throws Exception {
        Salvage salvage = salvageRange(LOWER_HALF, createReplica(ALL_POSITIONS, createIndexes(9, 9)));

        assertThat(salvage.getRowCount()).isEqualTo(listKeys(LOWER_HALF).size());
        assertThat(salvage.getLostRanges()).isEmpty();
    }

    @Test
    void rowsOfAnotherReplicaAreOlderOnlyIfItLacksARowChange() throws Exception {
        ReplicaReader newest = createReplica(LOWER_HALF, createIndexes(9, 9).setLastRowChangeIndex(7));

        assertThat(salvageRange(ALL_POSITIONS, createReplica(ALL_POSITIONS, createIndexes(6, 9)), newest)
                        .getOlderRanges())
                .containsExactly(UPPER_HALF);
        assertThat(salvageRange(ALL_POSITIONS, createReplica(ALL_POSITIONS, createIndexes(7, 9)), newest)
                        .getOlderRanges())
                .isEmpty();
    }

    @Test
    void replicaListsItsOwnRanges() {
        assertThat(OwnedRanges.readFromReplica(createReplica(LOWER_HALF, createIndexes(9, 9))))
                .containsExactly(LOWER_HALF);
    }

    @Test
    void majorityProvesRowsCurrentOnlyWithRecoveredAndAppliedLogs() throws Exception {
        ReplicaReader current = createReplica(ALL_POSITIONS, createIndexes(9, 9));
        ReplicaReader unapplied = createReplica(ALL_POSITIONS, createIndexes(9, 10));
        ReplicaReader restarted =
                createReplica(ALL_POSITIONS, createIndexes(9, 9).setReplayingLog(true));

        assertThat(probeReplicas(current, current, DEAD_REPLICA).listWarnings()).isEmpty();
        assertThat(probeReplicas(unapplied, unapplied, unapplied).listWarnings())
                .isEmpty();
        assertThat(probeReplicas(current, unapplied, DEAD_REPLICA).listWarnings())
                .hasSize(1);
        assertThat(probeReplicas(current, restarted, DEAD_REPLICA).listWarnings())
                .hasSize(2);
        assertThat(probeReplicas(current, DEAD_REPLICA, DEAD_REPLICA).listWarnings())
                .hasSize(2);
        assertThat(probeReplicas(current, current, DEAD_REPLICA, DEAD_REPLICA).listWarnings())
                .as("during a change of replicas")
                .hasSize(2);
    }

    @Test
    void shardWhoseLogKeepsGrowingIsProvedCurrent() throws Exception {
        AtomicLong appliedIndex = new AtomicLong();
        ReplicaReader busy = request -> {
            long index = appliedIndex.incrementAndGet();
            return createReplica(ALL_POSITIONS, createIndexes(index, index + 3)).readPage(request);
        };
        SalvageSources sources = new SalvageSources(Map.of("a", busy, "b", busy, "c", DEAD_REPLICA), 3);

        sources.probeReplicas(Duration.ofMinutes(1));

        assertThat(sources.listWarnings()).isEmpty();
    }

    @Test
    void replicaOfALostHistoryIsReadLastDespiteItsHigherIndex() throws Exception {
        ReplicaReader diverged = createReplica(ALL_POSITIONS, createIndexes(90, 90));
        ReplicaReader current = createReplica(LOWER_HALF, createBranched(9, 5));

        SalvageSources sources = probeReplicas(diverged, current, current);

        assertThat(sources.listReaders()).containsExactly(current, current, diverged);
        assertThat(sources.listWarnings()).isEmpty();
        assertThat(probeReplicas(diverged, current, DEAD_REPLICA).listWarnings())
                .isNotEmpty();
        assertThat(salvageRange(ALL_POSITIONS, diverged, current).getOlderRanges())
                .containsExactly(UPPER_HALF);
    }

    @Test
    void historyThatHasWonByItsTermIsReadFirst() throws Exception {
        ReplicaReader current = createReplica(ALL_POSITIONS, createIndexes(9, 9).setAppliedLeadershipId(3));
        for (SalvagePage.Builder lost : List.of(createIndexes(90, 90), createBranched(90, 7))) {
            ReplicaReader diverged = createReplica(ALL_POSITIONS, lost.setAppliedLeadershipId(2));

            SalvageSources sources = probeReplicas(diverged, current, current);

            assertThat(sources.listReaders()).containsExactly(current, current, diverged);
            assertThat(sources.listWarnings()).isEmpty();
            assertThat(probeReplicas(diverged, current, DEAD_REPLICA).listWarnings())
                    .anyMatch(warning -> warning.contains("different histories"));
        }
    }

    @Test
    void unappliedEntriesOfALaterTermAreNotCoveredByAHigherIndex() throws Exception {
        ReplicaReader diverged =
                createReplica(ALL_POSITIONS, createIndexes(90, 90).setAppliedLeadershipId(2));
        ReplicaReader unapplied = createReplica(
                ALL_POSITIONS, createIndexes(5, 9).setAppliedLeadershipId(2).setLastLogLeadershipId(3));

        assertThat(probeReplicas(diverged, unapplied, DEAD_REPLICA).listWarnings())
                .isNotEmpty();
    }

    @Test
    void replicaThatHasNotReachedABranchIsOrderedByItsIndex() throws Exception {
        ReplicaReader lagging = createReplica(ALL_POSITIONS, createIndexes(4, 4));
        ReplicaReader unapplied = createReplica(ALL_POSITIONS, createBranched(3, 5));

        assertThat(probeReplicas(unapplied, lagging).listReaders()).containsExactly(lagging, unapplied);
    }

    @Test
    void onlyAMajorityDecidesBetweenHistoriesThatBothHaveABranch() throws Exception {
        ReplicaReader diverged = createReplica(ALL_POSITIONS, createBranched(90, 7));
        ReplicaReader current = createReplica(ALL_POSITIONS, createBranched(9, 5));
        ReplicaReader lagging = createReplica(ALL_POSITIONS, createIndexes(4, 4));

        assertThat(probeReplicas(diverged, current, current).listReaders()).startsWith(current);
        assertThat(probeReplicas(diverged, current, current).listWarnings()).isEmpty();
        assertThat(probeReplicas(diverged, current, lagging).listWarnings())
                .singleElement()
                .asString()
                .contains("different histories");
    }

    @Test
    void replicaWhoseBranchesBeginAfterTheOthersNeedsAMajority() throws Exception {
        SalvagePage.Builder latePage = createIndexes(900, 900);
        IntStream.range(0, Limits.MAX_BRANCH_COUNT)
                .forEach(index ->
                        latePage.addBranchesBuilder().setIndex(100 + index).setLeadershipId(1));
        ReplicaReader late = createReplica(ALL_POSITIONS, latePage);
        ReplicaReader early = createReplica(ALL_POSITIONS, createBranched(9, 5));

        assertThat(probeReplicas(late, early, early).listWarnings())
                .anyMatch(warning -> warning.contains("different histories"));
        assertThat(probeReplicas(late, late, early).listWarnings()).isEmpty();
    }

    @Test
    void rowsOfATagBehindADamagedBlockAreSaved() throws Exception {
        List<String> keys =
                IntStream.range(100, 200).mapToObj(index -> "{tag}" + index).toList();
        long position = Positions.hashKey(ByteString.copyFromUtf8("{tag}"));
        ReplicaReader replica = request -> {
            ShardQueryReply.Builder reply = ShardQueryReply.newBuilder()
                    .setSalvage(createIndexes(9, 9).setFirstPosition(0).setLastPosition(-1));
            RowCursor from = request.getFrom();
            keys.stream()
                    .filter(key -> key.compareTo(from.getKey().toString(ISO_8859_1)) >= 0)
                    .findFirst()
                    .ifPresent(key -> {
                        if (key.startsWith("{tag}13")) {
                            reply.getSalvageBuilder().setDamaged(true);
                        } else {
                            reply.addRowsBuilder().setKey(ByteString.copyFromUtf8(key));
                            reply.getNextBuilder().setPosition(position).setKey(ByteString.copyFromUtf8(key + '\0'));
                        }
                    });
            return CompletableFuture.completedFuture(reply.build());
        };

        Salvage salvage = salvageRange(createRange(position, position), replica);

        assertThat(salvage.getRowCount()).isEqualTo(90);
        assertThat(salvage.getLostRanges()).containsExactly(createRange(position, position));
    }

    @Test
    void onlyAShardWithAHigherMapVersionOutdatesARange() throws Exception {
        ReplicaReader silent = request -> CompletableFuture.failedFuture(new IllegalStateException("no answer"));
        ReplicaReader later =
                createReplica(createRange(100, 199), createIndexes(9, 9).setMapVersion(6));
        ReplicaReader earlier =
                createReplica(createRange(300, 399), createIndexes(9, 9).setMapVersion(4));

        LaterClaims claims = LaterClaims.readClaims(
                List.of(createReplica(ALL_POSITIONS, createIndexes(9, 9).setMapVersion(5))),
                List.of(Map.of("server-1", silent, "server-2", later), Map.of("server-3", earlier)),
                5);

        assertThat(claims.listOutdatedRanges(List.of(ALL_POSITIONS))).containsExactly(createRange(100, 199));
        assertThat(claims.listCurrentRanges(List.of(ALL_POSITIONS)))
                .containsExactly(createRange(0, 99), createRange(200, -1));
    }

    /** arrivals-3. Moves of other chunks have raised each shard's map version above that of its extent. */
    @Test
    void claimOutdatesOnlyAnExtentThatArrivedEarlier() throws Exception {
        ReplicaReader salvaged = createReplica(
                ALL_POSITIONS, createIndexes(9, 9).setMapVersion(7).setExtentMapVersion(5));
        ReplicaReader donor = createReplica(
                createRange(100, 199), createIndexes(9, 9).setMapVersion(9).setExtentMapVersion(0));
        ReplicaReader recipient = createReplica(
                createRange(300, 399), createIndexes(9, 9).setMapVersion(9).setExtentMapVersion(6));

        LaterClaims claims = LaterClaims.readClaims(
                List.of(salvaged), List.of(Map.of("server-1", donor), Map.of("server-2", recipient)), 7);

        assertThat(claims.listOutdatedRanges(List.of(ALL_POSITIONS))).containsExactly(createRange(300, 399));
    }

    private static SalvagePage.Builder createBranched(long appliedIndex, long branchIndex) {
        return createIndexes(appliedIndex, appliedIndex)
                .addBranches(RaftBranch.newBuilder().setIndex(branchIndex).setLeadershipId(1));
    }

    private static Salvage salvageRange(PositionRange range, ReplicaReader... replicas) throws Exception {
        try (RowLineWriter writer = new RowLineWriter(OutputStream.nullOutputStream())) {
            Salvage salvage = new Salvage(probeReplicas(replicas), writer);
            salvage.writeRows(List.of(range));
            return salvage;
        }
    }

    private static SalvageSources probeReplicas(ReplicaReader... replicas) throws Exception {
        Map<String, ReplicaReader> readers = new LinkedHashMap<>();
        for (ReplicaReader replica : replicas) {
            readers.put("server-" + readers.size(), replica);
        }
        SalvageSources sources = new SalvageSources(readers, 3);
        sources.probeReplicas(Duration.ZERO);
        return sources;
    }

    private static ReplicaReader createReplica(PositionRange extent, SalvagePage.Builder indexes) {
        return request -> {
            ShardQueryReply.Builder reply = ShardQueryReply.newBuilder().setSalvage(indexes);
            long from = request.getFrom().getPosition();
            if (Long.compareUnsigned(from, extent.getEnd()) <= 0) {
                long start = Long.compareUnsigned(from, extent.getStart()) < 0 ? extent.getStart() : from;
                reply.getSalvageBuilder().setFirstPosition(start).setLastPosition(extent.getEnd());
                listKeys(createRange(start, extent.getEnd()))
                        .forEach(key -> reply.addRowsBuilder().setKey(key));
            }
            return CompletableFuture.completedFuture(reply.build());
        };
    }

    private static List<ByteString> listKeys(PositionRange range) {
        return IntStream.range(0, 101)
                .mapToObj(index -> ByteString.copyFromUtf8("key" + index))
                .filter(key -> Long.compareUnsigned(
                                Positions.hashKey(key) - range.getStart(), range.getEnd() - range.getStart())
                        <= 0)
                .toList();
    }

    private static SalvagePage.Builder createIndexes(long appliedIndex, long lastLogIndex) {
        return SalvagePage.newBuilder().setAppliedIndex(appliedIndex).setLastLogIndex(lastLogIndex);
    }

    private static PositionRange createRange(long start, long end) {
        return PositionRange.newBuilder().setStart(start).setEnd(end).build();
    }
}
