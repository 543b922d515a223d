package io.shardfence.shard.state;

import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardCheckpoint;
import io.shardfence.protocol.wire.StoredSession;
import io.shardfence.protocol.wire.WriteRecord;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The results of writes that their clients may still retry. See journal/write-deduplication.md for the argument. */
final class WriteRecords {
    private static final int MAX_RECORD_COUNT = 1 << 17;

    private final KeyValueStore store;
    private final int maxSessionCount;
    private final Long2ObjectLinkedOpenHashMap<Session> sessions = new Long2ObjectLinkedOpenHashMap<>();
    private int recordCount;
    private long evictionBound;

    WriteRecords(KeyValueStore store, ShardCheckpoint checkpoint, int maxSessionCount) {
        this.store = store;
        this.maxSessionCount = maxSessionCount;
        this.evictionBound = checkpoint.getEvictionBound();
        for (StoredSession stored : checkpoint.getSessionsList()) {
            sessions.put(stored.getSession(), new Session(stored.getSequenceFloor()));
            stored.getWriteRecordsList().forEach(this::insertRecord);
        }
    }

    /**
     * Returns the result of an earlier attempt at {@code write}, UNKNOWN if there may have been one whose record is gone,
     * OK if a later SET of its chain has superseded it, or else null. The shard acquired the write's chunk at
     * {@code acquiredMapVersion}.
     */
    @Nullable
    ResultCode findResult(Operation write, long acquiredMapVersion) {
        Session session = loadSession(write.getSession());
        session.floor = Math.max(session.floor, write.getSequenceFloor());
        while (!session.records.isEmpty() && session.records.firstKey() < session.floor) {
            WriteRecord finished = session.records.pollFirstEntry().getValue();
            session.chainEnds.remove(finished.getChainStart(), finished.getSequence());
            recordCount--;
        }
        WriteRecord record = session.records.get(write.getSequence());
        if (record != null) {
            return record.getCode();
        }
        boolean possiblyEvictedByDonor =
                write.getAmbiguous() && write.getFirstMapVersion() < Math.min(acquiredMapVersion, evictionBound);
        if (write.getSequence() < session.floor || possiblyEvictedByDonor) {
            return ResultCode.RESULT_CODE_UNKNOWN;
        }
        long chainStart = write.getChainStart() == 0 ? write.getSequence() : write.getChainStart();
        return write.getSequence() < session.chainEnds.get(chainStart) ? ResultCode.RESULT_CODE_OK : null;
    }

    void add(Operation write, int chunk, ResultCode code) {
        insertRecord(WriteRecord.newBuilder()
                .setSession(write.getSession())
                .setSequence(write.getSequence())
                .setChunk(chunk)
                .setCode(code)
                .setChainStart(write.getChainStart())
                .setFirstMapVersion(write.getFirstMapVersion())
                .build());
    }

    void exportRecords(IntPredicate containsChunk, PrepareMove.Builder prepare) {
        prepare.setEvictionBound(evictionBound);
        for (Session session : sessions.values()) {
            for (WriteRecord record : session.records.values()) {
                if (containsChunk.test(record.getChunk())) {
                    prepare.addWriteRecords(record);
                }
            }
        }
    }

    void importRecords(PrepareMove prepare) {
        evictionBound = Math.max(evictionBound, prepare.getEvictionBound());
        prepare.getWriteRecordsList().forEach(this::insertRecord);
    }

    /** Evicts the least recently used sessions. Only a floor above all of its applied writes remains of each. */
    void enforceLimits() {
        while (sessions.size() > maxSessionCount || recordCount > MAX_RECORD_COUNT) {
            long sessionId = sessions.firstLongKey();
            Session session = sessions.removeFirst();
            for (WriteRecord record : session.records.values()) {
                session.floor = Math.max(session.floor, record.getSequence() + 1);
                evictionBound = Math.max(evictionBound, record.getFirstMapVersion() + 1);
            }
            recordCount -= session.records.size();
            store.put(
                    StoreKeys.encodeSession(sessionId),
                    ByteBuffer.allocate(Long.BYTES).putLong(session.floor).array());
        }
    }

    void saveCheckpoint(ShardCheckpoint.Builder checkpoint) {
        checkpoint.setEvictionBound(evictionBound);
        for (var entry : sessions.long2ObjectEntrySet()) {
            checkpoint.addSessions(StoredSession.newBuilder()
                    .setSession(entry.getLongKey())
                    .setSequenceFloor(entry.getValue().floor)
                    .addAllWriteRecords(entry.getValue().records.values()));
        }
    }

    private void insertRecord(WriteRecord record) {
        Session session = loadSession(record.getSession());
        if (session.records.put(record.getSequence(), record) == null) {
            recordCount++;
        }
        if (record.getChainStart() != 0) {
            session.chainEnds.mergeLong(record.getChainStart(), record.getSequence(), Math::max);
        }
    }

    private Session loadSession(long sessionId) {
        Session session = sessions.getAndMoveToLast(sessionId);
        if (session == null) {
            byte[] evictedFloor = store.get(StoreKeys.encodeSession(sessionId));
            session = new Session(
                    evictedFloor == null ? 0 : ByteBuffer.wrap(evictedFloor).getLong());
            sessions.put(sessionId, session);
        }
        return session;
    }

    private static final class Session {
        private final TreeMap<Long, WriteRecord> records = new TreeMap<>();
        /** The highest sequence among the records of each chain of SETs, by the chain's start. */
        private final Long2LongOpenHashMap chainEnds = new Long2LongOpenHashMap(0);

        private long floor;

        Session(long floor) {
            this.floor = floor;
        }
    }
}
