package io.shardfence.shard.state;

import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.StoredSession;
import io.shardfence.protocol.wire.WriteRecord;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The results of writes that their clients may still retry. See journal/decisions/write-deduplication.md for the argument. */
final class WriteRecords {
    static final int MAX_RECORD_COUNT = 1 << 17;

    private static final int TYPICAL_RECORD_BYTES = 24;
    /** A result up to this size, such as that of an increment, is not dropped to save space. */
    private static final int MAX_SMALL_VALUE_BYTES = 64;
    /** For all larger results together. Records are kept in memory, and travel in one message with a move. */
    private static final int MAX_LARGE_VALUE_BYTES = 4 << 20;

    private final KeyValueStore store;
    private final SessionFloors floors;
    private final int maxSessionCount;
    /** Least recently used first. */
    private final Long2ObjectLinkedOpenHashMap<Session> sessions = new Long2ObjectLinkedOpenHashMap<>();

    private final LongLinkedOpenHashSet dirtySessions = new LongLinkedOpenHashSet();
    private int recordCount;
    private long largeValueBytes;
    private long evictionBound;
    private long useCount;

    WriteRecords(KeyValueStore store, SessionFloors floors, long evictionBound, int maxSessionCount) {
        this.store = store;
        this.floors = floors;
        this.maxSessionCount = maxSessionCount;
        this.evictionBound = evictionBound;
        List<StoredSession> storedSessions = new ArrayList<>();
        StoreKeys.scanTable(
                store,
                StoreKeys.SESSION,
                (key, value) -> storedSessions.add(Protos.parse(StoredSession.parser(), value)));
        storedSessions.sort(Comparator.comparingLong(StoredSession::getLastUse));
        for (StoredSession stored : storedSessions) {
            Session session = new Session(stored.getSequenceFloor());
            sessions.put(stored.getSession(), session);
            stored.getWriteRecordsList().forEach(record -> insertRecord(session, record));
            useCount = stored.getLastUse();
            session.lastUse = useCount;
        }
    }

    long getEvictionBound() {
        return evictionBound;
    }

    /**
     * Returns the result of an earlier attempt at {@code write}, UNKNOWN if there may have been one whose record is gone,
     * OK if a later SET of its chain has superseded it, STALE_EPOCH if a dropped floor may have covered it, or else null.
     * The shard acquired the write's chunk at
     * {@code acquiredMapVersion}.
     */
    @Nullable
    ResultCode findResult(Operation write, long acquiredMapVersion) {
        floors.recordEpoch(write.getEpoch());
        Session session = loadSession(write.getSession());
        session.floor = Math.max(session.floor, write.getSequenceFloor());
        for (WriteRecord finished; (finished = session.records.pollBelow(session.floor)) != null; ) {
            if (!session.chainEnds.isEmpty()) {
                session.chainEnds.remove(finished.getChainStart(), finished.getSequence());
            }
            recordCount--;
            largeValueBytes -= getLargeValueBytes(finished);
        }
        WriteRecord record = session.records.findRecord(write.getSequence());
        if (record != null) {
            return record.getCode();
        }
        boolean possiblyEvictedByDonor =
                write.getAmbiguous() && write.getFirstMapVersion() < Math.min(acquiredMapVersion, evictionBound);
        if (write.getSequence() < session.floor || possiblyEvictedByDonor) {
            return ResultCode.RESULT_CODE_UNKNOWN;
        }
        long chainStart = write.getChainStart() == 0 ? write.getSequence() : write.getChainStart();
        if (write.getSequence() < session.chainEnds.get(chainStart)) {
            return ResultCode.RESULT_CODE_OK;
        }
        return write.getEpoch() < floors.getMinEpoch() ? ResultCode.RESULT_CODE_STALE_EPOCH : null;
    }

    /** {@link #findResult} must just have returned the recorded result of the transaction {@code write}. */
    Result getRecordedResult(Operation write) {
        WriteRecord record =
                Objects.requireNonNull(sessions.get(write.getSession()).records.findRecord(write.getSequence()));
        return Result.newBuilder()
                .setCode(record.getCode())
                .setValue(record.getValue())
                .setValueLost(record.getValueLost())
                .build();
    }

    void add(Operation write, int chunk, Result result) {
        insertRecord(WriteRecord.newBuilder()
                .setSession(write.getSession())
                .setSequence(write.getSequence())
                .setChunk(chunk)
                .setCode(result.getCode())
                .setValue(result.getValue())
                .setChainStart(write.getChainStart())
                .setFirstMapVersion(write.getFirstMapVersion())
                .build());
    }

    /** A record has no key, so it travels with every part of its chunk. One of another chunk's write is true, and harmless. */
    void splitChunks(int factor) {
        for (Session session : sessions.values()) {
            session.records
                    .listRecords()
                    .replaceAll(record -> record.toBuilder()
                            .setChunk(record.getChunk() * factor)
                            .setExtraChunkCount((record.getExtraChunkCount() + 1) * factor - 1)
                            .build());
        }
        dirtySessions.addAll(sessions.keySet());
    }

    void exportRecords(Predicate<WriteRecord> filter, PrepareMove.Builder prepare) {
        prepare.setEvictionBound(evictionBound).setMaxEpoch(floors.getMaxEpoch());
        for (Session session : sessions.values()) {
            for (WriteRecord record : session.records.listRecords()) {
                if (filter.test(record)) {
                    prepare.addWriteRecords(record);
                }
            }
        }
    }

    void importRecords(PrepareMove prepare) {
        evictionBound = Math.max(evictionBound, prepare.getEvictionBound());
        floors.recordEpoch(prepare.getMaxEpoch());
        // This shard's next expiry may be due at once.
        prepare.getWriteRecordsList()
                .forEach(record -> insertRecord(
                        record.getValueExpires()
                                ? record.toBuilder().clearValueExpires().build()
                                : record));
    }

    boolean hasValues() {
        return sessions.values().stream()
                .flatMap(session -> session.records.listRecords().stream())
                .anyMatch(record -> !record.getValue().isEmpty());
    }

    /** Drops the values that were here at the previous call. The records stay, so that no retry is applied again. */
    void expireValues() {
        sessions.forEach((sessionId, session) -> session.records.listRecords().replaceAll(record -> {
            if (record.getValue().isEmpty()) {
                return record;
            }
            dirtySessions.add((long) sessionId);
            return record.getValueExpires()
                    ? dropValue(record)
                    : record.toBuilder().setValueExpires(true).build();
        }));
    }

    long estimateByteCount() {
        return (long) recordCount * TYPICAL_RECORD_BYTES + largeValueBytes;
    }

    /** Evicts the least recently used sessions. Only a floor above all of its applied writes remains of each. */
    void enforceLimits() {
        while (sessions.size() > maxSessionCount || recordCount > MAX_RECORD_COUNT) {
            long sessionId = sessions.firstLongKey();
            Session session = sessions.removeFirst();
            for (WriteRecord record : session.records.listRecords()) {
                session.floor = Math.max(session.floor, record.getSequence() + 1);
                evictionBound = Math.max(evictionBound, record.getFirstMapVersion() + 1);
                largeValueBytes -= getLargeValueBytes(record);
            }
            recordCount -= session.records.listRecords().size();
            dirtySessions.add(sessionId);
            floors.putFloor(sessionId, session.floor);
        }
        floors.enforceLimit();
        if (largeValueBytes > MAX_LARGE_VALUE_BYTES) {
            dropLargeValues();
        }
    }

    /** Drops the oldest, down to half of the limit, so that one pass over the records serves many writes. */
    private void dropLargeValues() {
        for (var entry : sessions.long2ObjectEntrySet()) {
            for (var iterator = entry.getValue().records.listRecords().listIterator(); iterator.hasNext(); ) {
                WriteRecord record = iterator.next();
                if (largeValueBytes <= MAX_LARGE_VALUE_BYTES / 2) {
                    return;
                } else if (getLargeValueBytes(record) > 0) {
                    iterator.set(dropValue(record));
                    dirtySessions.add(entry.getLongKey());
                }
            }
        }
    }

    private WriteRecord dropValue(WriteRecord record) {
        largeValueBytes -= getLargeValueBytes(record);
        return record.toBuilder()
                .clearValue()
                .clearValueExpires()
                .setValueLost(true)
                .build();
    }

    private static int getLargeValueBytes(WriteRecord record) {
        return record.getValue().size() > MAX_SMALL_VALUE_BYTES
                ? record.getValue().size()
                : 0;
    }

    void saveChanges() {
        while (!dirtySessions.isEmpty()) {
            long sessionId = dirtySessions.removeFirstLong();
            Session session = sessions.get(sessionId);
            byte[] key = StoreKeys.encodeSession(StoreKeys.SESSION, sessionId);
            if (session == null) {
                store.delete(key);
            } else {
                store.put(
                        key,
                        StoredSession.newBuilder()
                                .setSession(sessionId)
                                .setSequenceFloor(session.floor)
                                .setLastUse(session.lastUse)
                                .addAllWriteRecords(session.records.listRecords())
                                .build()
                                .toByteArray());
            }
        }
    }

    private void insertRecord(WriteRecord record) {
        insertRecord(loadSession(record.getSession()), record);
    }

    private void insertRecord(Session session, WriteRecord record) {
        WriteRecord replaced = session.records.findRecord(record.getSequence());
        largeValueBytes += getLargeValueBytes(record) - (replaced == null ? 0 : getLargeValueBytes(replaced));
        if (session.records.putRecord(record)) {
            recordCount++;
        }
        if (record.getChainStart() != 0) {
            session.chainEnds.mergeLong(record.getChainStart(), record.getSequence(), Math::max);
        }
    }

    private Session loadSession(long sessionId) {
        Session session = sessions.getAndMoveToLast(sessionId);
        if (session == null) {
            session = new Session(floors.getFloor(sessionId));
            sessions.put(sessionId, session);
        }
        session.lastUse = ++useCount;
        dirtySessions.add(sessionId);
        return session;
    }

    private static final class Session {
        private final SortedRecords records = new SortedRecords();
        /** The highest sequence among the records of each chain of SETs, by the chain's start. */
        private final Long2LongOpenHashMap chainEnds = new Long2LongOpenHashMap(0);

        private long floor;
        private long lastUse;

        Session(long floor) {
            this.floor = floor;
        }
    }
}
