package io.shardfence.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CopyBatch;
import io.shardfence.protocol.wire.CopyCursor;
import io.shardfence.protocol.wire.CopyDirective;
import io.shardfence.protocol.wire.CopyRequest;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.MeasuredChunks;
import io.shardfence.protocol.wire.MovePhase;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.PrepareMove;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.RowVersioning;
import io.shardfence.protocol.wire.ShardEntry;
import java.util.ArrayList;
import java.util.List;

/** A shard's state machine, to which a test applies entries directly. Shard 0 begins with all chunks. */
public final class ScriptedShard {
    static final int CHUNK_COUNT = 4;
    static final int MAX_FLOOR_COUNT = 8;
    static final ChunkRange ALL_CHUNKS = ChunkSpace.createRange(0, CHUNK_COUNT);

    private static final long TIMEOUT_MS = 10_000;

    private final int shard;
    private final FakeScheduler scheduler;
    private final FakeStateStore store;
    private final Environment env;
    private long sequence;
    public ShardState state;
    public int rowVersion;
    int minBaseVersion;
    int clusterVersion;
    /** 0 applies the entries as those of data directory 5, which have none. */
    public long leadershipId;

    String rowMarker = "m".repeat(Limits.ROW_MARKER_BYTES);
    /** Null applies the directives as those of data directory 7, which have none. */
    Long checksumMarker;

    int chunkCount = CHUNK_COUNT;
    private long appliedIndex;

    public ScriptedShard(int shard) {
        this(shard, new FakeScheduler(shard));
    }

    public ScriptedShard(int shard, FakeScheduler scheduler) {
        this.shard = shard;
        this.scheduler = scheduler;
        store = FakeStateStore.createEmpty(scheduler);
        env = new FakeNetwork(scheduler).connect(1, scheduler.createProcess()).createEnvironment(Tracer.NONE);
        state = openState();
        applyDirective();
    }

    public static CopyDirective createCopy(long copyId, int donor, int recipient, long moveId, MovePhase phase) {
        return CopyDirective.newBuilder()
                .setCopyId(copyId)
                .setDonor(donor)
                .setRecipient(recipient)
                .addRanges(ALL_CHUNKS)
                .setMoveId(moveId)
                .setPhase(phase)
                .setMapVersion(phase == MovePhase.MOVE_PHASE_COMMITTED ? moveId : 0)
                .build();
    }

    public static ShardState createStateWithRows(int rowCount, FakeScheduler scheduler) {
        ScriptedShard shard = new ScriptedShard(0, scheduler);
        shard.writeRows(rowCount, "value");
        return shard.state;
    }

    public void writeRows(int rowCount, String value) {
        for (int index = 0; index < rowCount; index++) {
            writeRow(createWrite(index, "key" + index, value));
        }
    }

    public static Operation.Builder createWrite(long sequence, String key, String value) {
        return Operation.newBuilder()
                .setKind(OperationKind.OPERATION_KIND_SET)
                .setSession(1)
                .setSequence(sequence)
                .setMapVersion(Long.MAX_VALUE)
                .setKey(ByteString.copyFromUtf8(key))
                .setValue(ByteString.copyFromUtf8(value));
    }

    public void applyDirective(CopyDirective... copies) {
        assertThat(directAt(1, ++sequence, copies)).isTrue();
    }

    boolean directAt(long term, long directiveSequence, CopyDirective... copies) {
        Directive.Builder directive = Directive.newBuilder()
                .setTerm(term)
                .setSequence(directiveSequence)
                .setChunkCount(chunkCount)
                .setClusterVersion(clusterVersion)
                .setRowVersioning(RowVersioning.newBuilder()
                        .setVersion(rowVersion)
                        .setMinBaseVersion(minBaseVersion)
                        .setMarker(ByteString.copyFromUtf8(rowMarker)))
                .setInitialChunks(shard == 0 ? ALL_CHUNKS : ChunkRange.getDefaultInstance())
                .addAllCopies(List.of(copies));
        if (checksumMarker != null) {
            directive.setChecksumMarker(checksumMarker);
        }
        prefetchEntry(ShardEntry.newBuilder().setDirective(directive));
        return new DirectiveActions(state).applyDirective(directive.build());
    }

    public ResultCode writeRow(Operation.Builder operation) {
        prefetchEntry(ShardEntry.newBuilder().setWrites(DataRequest.newBuilder().addOperations(operation)));
        return new WriteActions(state).applyWrite(operation.build()).getCode();
    }

    String readRow(String key) {
        List<byte[]> values = new ArrayList<>();
        state.readRows(
                List.of(RowAddress.locate(ByteString.copyFromUtf8(key), state.getSpace())),
                Long.MAX_VALUE,
                values::addAll);
        scheduler.waitUntil(() -> !values.isEmpty(), TIMEOUT_MS);
        return values.get(0) == null
                ? null
                : state.getRowFormat()
                        .decodeRow(RowAddress.locate(ByteString.copyFromUtf8(key), state.getSpace()), values.get(0))
                        .getValue()
                        .toStringUtf8();
    }

    public Copy getCopy(long copyId) {
        return state.getCopies().findById(copyId);
    }

    public CopySource createSource(long copyId) {
        return new CopySource(state, getCopy(copyId), new byte[0], Long.MAX_VALUE);
    }

    CopyBatch buildBatch(long copyId, CopyCursor from, int maxBytes) {
        List<CopyBatch> batches = new ArrayList<>();
        createSource(copyId).buildBatch(from, maxBytes, batches::add);
        scheduler.waitUntil(() -> !batches.isEmpty(), TIMEOUT_MS);
        return batches.get(0);
    }

    boolean applyBatch(long copyId, CopyBatch batch) {
        return new RecipientActions(state, store::ingestTable)
                .applyRequest(
                        0,
                        CopyRequest.newBuilder()
                                .setCopyId(copyId)
                                .setBatch(batch)
                                .build(),
                        RecipientActions.TableRows.IN_FILE);
    }

    boolean applyPrepare(long copyId, PrepareMove prepare) {
        return new RecipientActions(state, store::ingestTable)
                .applyRequest(
                        0,
                        CopyRequest.newBuilder()
                                .setCopyId(copyId)
                                .setPrepare(prepare)
                                .build(),
                        RecipientActions.TableRows.IN_FILE);
    }

    void catchUp(long copyId, ScriptedShard donor) {
        CopySource source = donor.createSource(copyId);
        while (!source.isComplete(getCopy(copyId).getCursor())) {
            assertThat(applyBatch(
                            copyId, donor.buildBatch(copyId, getCopy(copyId).getCursor(), 1)))
                    .isTrue();
        }
    }

    /** Runs a whole move, whose copy id, move id and map version are all {@code id}. */
    void moveAllTo(ScriptedShard recipient, long id) {
        prepareMoveTo(recipient, id);
        commitMoveTo(recipient, id);
    }

    void prepareMoveTo(ScriptedShard recipient, long id) {
        directBoth(recipient, id, MovePhase.MOVE_PHASE_FREEZE);
        recipient.catchUp(id, this);
        assertThat(recipient.applyPrepare(id, createSource(id).buildPrepare())).isTrue();
    }

    void commitMoveTo(ScriptedShard recipient, long id) {
        directBoth(recipient, id, MovePhase.MOVE_PHASE_COMMITTED);
    }

    void splitInto(int newChunkCount) {
        chunkCount = newChunkCount;
        applyDirective();
    }

    /** Returns the entry that a leader would log after reading every chunk that has an inherited sample. */
    MeasuredChunks measureChunks() {
        MeasuredChunks.Builder results = MeasuredChunks.newBuilder().setChunkCount(chunkCount);
        for (int chunk = ChunkMeasurement.findNextChunk(state, 0);
                chunk >= 0;
                chunk = ChunkMeasurement.findNextChunk(state, chunk + 1)) {
            try (ChunkMeasurement measurement = new ChunkMeasurement(state, chunk)) {
                measurement.readPage(Integer.MAX_VALUE, byteCount -> {});
                scheduler.waitUntil(() -> measurement.findResult() != null, TIMEOUT_MS);
                results.addChunks(measurement.findResult());
            }
        }
        return results.build();
    }

    void restoreFromCheckpoint() {
        state.saveChanges();
        state = openState();
    }

    /** Returns how many rows and changed keys the store holds. */
    int countStoredRows() {
        List<byte[]> keys = new ArrayList<>();
        state.store.scan(new byte[] {'r'}, new byte[] {'s'}, (key, value) -> keys.add(key));
        state.store.scan(new byte[] {'k'}, new byte[] {'l'}, (key, value) -> keys.add(key));
        return keys.size();
    }

    private void prefetchEntry(ShardEntry.Builder entry) {
        boolean[] ready = {false};
        state.prefetched.clear();
        new EntryReads(state, new PrefetchBudget()).prefetchEntry(entry.build(), () -> ready[0] = true);
        scheduler.waitUntil(() -> ready[0], TIMEOUT_MS);
        state.getHistory().beginEntry(leadershipId, ++appliedIndex);
    }

    private void directBoth(ScriptedShard recipient, long id, MovePhase phase) {
        applyDirective(createCopy(id, shard, recipient.shard, id, phase));
        recipient.applyDirective(createCopy(id, shard, recipient.shard, id, phase));
    }

    private ShardState openState() {
        ShardRules twoSessions = new ShardRules() {
            @Override
            public int getMaxSessionCount() {
                return 2;
            }

            @Override
            public int getMaxSessionFloorCount() {
                return MAX_FLOOR_COUNT;
            }
        };
        return new ShardState(shard, store, twoSessions, env);
    }
}
