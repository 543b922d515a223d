package io.shardfence.raft.context;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.wire.RaftHardState;
import io.shardfence.protocol.wire.RaftMessage;
import io.shardfence.protocol.wire.RaftWitnessReply;
import io.shardfence.protocol.wire.RaftWitnessRequest;
import io.shardfence.protocol.wire.SurvivingWitness;
import io.shardfence.raft.log.HardState;
import io.shardfence.raft.log.Incarnations;
import io.shardfence.raft.log.LogPosition;
import io.shardfence.raft.log.StorageFormat;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * This process as a commit witness of any group that asks. It stores the highest term, incarnations and log position that it
 * was told, and replies once they are durable. It decides nothing: see {@code WitnessQuorum} for the rules of those that ask.
 */
public final class WitnessStore {
    /** A record is the metadata of an empty log, whose id is that of its group plus this offset. */
    private static final int LOG_ID_OFFSET = StorageFormat.MAX_GROUP + 1;

    private final HostContext host;
    private final Map<Integer, WitnessRecord> records = new TreeMap<>();

    /** Only the latest request of each kind and sender waits, so a hung disk queues a bounded number. */
    private final Map<Requester, RaftWitnessRequest> unsyncedRequests = new LinkedHashMap<>();

    private long startId;

    private record Requester(int group, int peer, boolean imposesTerm) {}

    public WitnessStore(HostContext host) {
        this.host = host;
    }

    public static boolean isWitnessRecord(LogStore.RecoveredLog stored) {
        return stored.group() >= LOG_ID_OFFSET;
    }

    public void restoreRecord(LogStore.RecoveredLog stored) {
        records.put(stored.group() - LOG_ID_OFFSET, new WitnessRecord(HardState.decode(stored.metadata())));
    }

    /** Deletes the records of the groups that match {@code filter}. A witness without a position vouches for nothing. */
    public void deleteRecords(IntPredicate filter) {
        for (int group : List.copyOf(records.keySet())) {
            if (filter.test(group)) {
                records.remove(group);
                unsyncedRequests.keySet().removeIf(requester -> requester.group() == group);
                host.logStore.removeGroup(group + LOG_ID_OFFSET);
                startId = 0;
            }
        }
    }

    public void onRequest(int peer, RaftMessage message) {
        int group = message.getGroup();
        if (group < 0 || group > StorageFormat.MAX_GROUP) {
            return;
        }
        RaftWitnessRequest request = message.getWitnessRequest();
        WitnessRecord record = getRecord(group);
        record.merge(message);
        if (record.isChanged || record.pendingSyncCount > 0) {
            unsyncedRequests.put(new Requester(group, peer, request.getImposesTerm()), request);
            host.turns.request();
        } else {
            host.outbox.add(peer, Lane.CONTROL, createReply(group, request));
        }
    }

    public List<SurvivingWitness> describeRecords() {
        List<SurvivingWitness> witnesses = new ArrayList<>();
        records.forEach((group, record) -> witnesses.add(SurvivingWitness.newBuilder()
                .setGroup(group)
                .setTerm(record.term)
                .setEntryIndex(record.position.index())
                .setEntryTerm(record.position.term())
                .setIsCurrent(record.isCurrent)
                .build()));
        return witnesses;
    }

    boolean needsSync() {
        return !unsyncedRequests.isEmpty();
    }

    /** Writes the changed records, and returns the task to run when a sync that starts now has completed. */
    public Runnable prepareSync() {
        List<Runnable> completions = new ArrayList<>();
        unsyncedRequests.forEach((requester, request) -> {
            WitnessRecord record = getRecord(requester.group());
            if (record.isChanged) {
                record.isChanged = false;
                record.pendingSyncCount++;
                host.logStore.saveMetadata(
                        requester.group() + LOG_ID_OFFSET, record.encode().toByteString());
                completions.add(() -> record.pendingSyncCount--);
            }
            RaftMessage reply = createReply(requester.group(), request);
            completions.add(() -> host.outbox.add(requester.peer(), Lane.CONTROL, reply));
        });
        unsyncedRequests.clear();
        return () -> completions.forEach(Runnable::run);
    }

    private WitnessRecord getRecord(int group) {
        return records.computeIfAbsent(group, unused -> new WitnessRecord(RaftHardState.getDefaultInstance()));
    }

    private RaftMessage createReply(int group, RaftWitnessRequest request) {
        if (startId == 0) {
            startId = host.environment.random().nextLong() | 1;
        }
        WitnessRecord record = getRecord(group);
        return RaftMessage.newBuilder()
                .setGroup(group)
                .setTerm(record.term)
                .setIncarnations(record.incarnations.toMessage())
                .setWitnessReply(RaftWitnessReply.newBuilder()
                        .setRequestId(request.getRequestId())
                        .setReadSequence(request.getReadSequence())
                        .setStartId(startId)
                        .setEntryIndex(record.position.index())
                        .setEntryTerm(record.position.term()))
                .build();
    }

    private static final class WitnessRecord {
        final Incarnations incarnations;
        long term;
        LogPosition position;
        boolean isChanged;
        boolean isCurrent;
        int pendingSyncCount;

        WitnessRecord(RaftHardState stored) {
            incarnations = new Incarnations(stored.getIncarnations());
            term = stored.getTerm();
            position = new LogPosition(stored.getCommitTerm(), stored.getCommitIndex());
        }

        void merge(RaftMessage message) {
            for (int index = 0; index < message.getIncarnations().getNodesCount(); index++) {
                isChanged |= incarnations.recordIncarnation(
                        message.getIncarnations().getNodes(index),
                        message.getIncarnations().getValues(index));
            }
            RaftWitnessRequest request = message.getWitnessRequest();
            if (!request.getImposesTerm() || message.getTerm() < term) {
                return;
            }
            isChanged |= message.getTerm() > term;
            term = message.getTerm();
            LogPosition requested = new LogPosition(request.getEntryTerm(), request.getEntryIndex());
            isCurrent |= requested.index() > 0;
            if (!position.isAtLeast(requested)) {
                position = requested;
                isChanged = true;
            }
        }

        RaftHardState encode() {
            return RaftHardState.newBuilder()
                    .setFormatVersion(StorageFormat.VERSION)
                    .setTerm(term)
                    .setIncarnations(incarnations.toMessage())
                    .setCommitIndex(position.index())
                    .setCommitTerm(position.term())
                    .build();
        }
    }
}
