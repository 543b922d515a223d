package io.shardfence.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.RoutePage;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScanKeys;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.routing.ScriptedCluster.Sent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two shards own every second chunk each. A round answers all pending queries, in a seeded order. */
class ParallelScansTest {
    private static final int CHUNK_COUNT = 4_096;
    private static final ChunkSpace SPACE = new ChunkSpace(CHUNK_COUNT);

    private final ScriptedCluster cluster = new ScriptedCluster();
    private final Random random = new Random(1);
    private final int[] owners =
            IntStream.range(0, CHUNK_COUNT).map(chunk -> chunk % 2).toArray();
    private final NavigableSet<RowCursor> rows =
            new TreeSet<>(Comparator.comparing(RowCursor::getPosition, Long::compareUnsigned)
                    .thenComparing(RowCursor::getKey, ByteString.unsignedLexicographicalComparator()));
    private final List<ByteString> scannedKeys = new ArrayList<>();
    private int movesPerRound;
    private int unavailableChunk = -1;
    private int roundCount;
    private int queryCount;

    @Test
    void scanTakesFarFewerRoundTripsThanTheMapHasRuns() {
        addRows("key", 10_000);

        assertThat(scanAll(1_000).isOk()).isTrue();

        assertThat(scannedKeys).isEqualTo(listKeys(rows));
        assertThat(roundCount).isLessThan(CHUNK_COUNT / ParallelScans.MAX_PART_COUNT + 10);
        assertThat(queryCount).isLessThan(CHUNK_COUNT * 11 / 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 100, 1_000})
    void everyKeyComesOnceWhileChunksMoveAndTagsAreLarge(int pageKeyCount) {
        addRows("key", 3_000);
        IntStream.range(0, 20).forEach(tag -> addRows("{" + tag + "}", 10 * tag));
        movesPerRound = 20;

        assertThat(scanAll(pageKeyCount).isOk()).isTrue();

        assertThat(scannedKeys).isEqualTo(listKeys(rows));
    }

    @Test
    void scanReturnsEveryKeyBeforeAnUnavailableChunkAndThenFails() {
        addRows("key", 10_000);
        unavailableChunk = 1_000;

        assertThat(scanAll(1_000).isOk()).isFalse();

        assertThat(scannedKeys).isEqualTo(listKeys(rows.headSet(getFirstRow(unavailableChunk), false)));
    }

    private void addRows(String prefix, int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            ByteString key = ByteString.copyFromUtf8(prefix + index);
            rows.add(RowCursor.newBuilder()
                    .setPosition(Positions.hashKey(key))
                    .setKey(key)
                    .build());
        }
    }

    private static List<ByteString> listKeys(NavigableSet<RowCursor> cursors) {
        return cursors.stream().map(RowCursor::getKey).toList();
    }

    private static RowCursor getFirstRow(int chunk) {
        return RowCursor.newBuilder().setPosition(SPACE.getFirstPosition(chunk)).build();
    }

    /** Returns the last result. */
    private QueryResult scanAll(int pageKeyCount) {
        RowCursor from = RowCursor.getDefaultInstance();
        while (true) {
            List<QueryResult> results = new ArrayList<>();
            cluster.client.scanKeys(from, pageKeyCount, ScriptedCluster.TIMEOUT_MS, results::add);
            while (results.isEmpty()) {
                runRound();
            }
            ShardQueryReply page = results.get(0).reply();
            assertThat(page.getRowsCount()).isLessThanOrEqualTo(pageKeyCount);
            page.getRowsList().forEach(row -> scannedKeys.add(row.getKey()));
            if (!page.hasNext()) {
                return results.get(0);
            }
            from = page.getNext();
        }
    }

    private void runRound() {
        roundCount++;
        cluster.scheduler.runFor(1);
        for (int move = 0; move < movesPerRound; move++) {
            owners[random.nextInt(CHUNK_COUNT)] ^= 1;
        }
        while (!cluster.adminRequests.isEmpty()) {
            answerAdminRequest(cluster.adminRequests.remove(0));
        }
        List<Sent<ShardQuery>> queries = new ArrayList<>(cluster.queries);
        cluster.queries.clear();
        Collections.shuffle(queries, random);
        queryCount += queries.size();
        queries.forEach(sent -> cluster.sendQueryReply(sent, readPage(sent.message())));
    }

    private void answerAdminRequest(Sent<AdminRequest> sent) {
        ChunkRange chunks = sent.message().getRoutePage().getChunks();
        RoutePage.Builder page = RoutePage.newBuilder().setChunkCount(CHUNK_COUNT);
        if (sent.message().getRoutePage().getChunkCount() == CHUNK_COUNT) {
            IntStream.range(chunks.getStart(), chunks.getEnd())
                    .forEach(chunk -> page.addRunLengths(1).addOwners(owners[chunk]));
        }
        cluster.sendAdminReply(sent, AdminReply.newBuilder().setRoutePage(page));
    }

    private ShardQueryReply.Builder readPage(ShardQuery query) {
        ScanKeys scan = query.getScanKeys();
        ShardQueryReply.Builder reply = ShardQueryReply.newBuilder();
        int end = SPACE.getChunk(scan.getFrom().getPosition());
        if (owners[end] != query.getShard()) {
            return reply.setCode(ResultCode.RESULT_CODE_NOT_OWNER)
                    .setChunkCount(CHUNK_COUNT)
                    .setOwnerShard(owners[end]);
        } else if (end == unavailableChunk) {
            return reply.setCode(ResultCode.RESULT_CODE_UNAVAILABLE);
        }
        while (end < CHUNK_COUNT && owners[end] == query.getShard()) {
            end++;
        }
        reply.setCode(ResultCode.RESULT_CODE_OK);
        for (RowCursor row : rows.tailSet(scan.getFrom(), true)) {
            if (SPACE.getChunk(row.getPosition()) >= end) {
                break;
            } else if (reply.getRowsCount() == scan.getMaxKeyCount()) {
                return reply.setNext(row);
            }
            reply.addRows(Row.newBuilder().setKey(row.getKey()));
        }
        return end < CHUNK_COUNT ? reply.setNext(getFirstRow(end)) : reply;
    }
}
