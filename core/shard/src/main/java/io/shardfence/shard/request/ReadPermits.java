package io.shardfence.shard.request;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.DeferredTask;
import io.shardfence.protocol.env.ReadPermit;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.raft.Replica;
import io.shardfence.shard.state.Access;
import io.shardfence.shard.state.CachedRowReader;
import io.shardfence.shard.state.Extent;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.shard.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Grants one shard's {@link ReadPermit}s, with one confirmation of its leadership for each turn.
 *
 * <p>At the grant the replica has applied every write that was acknowledged before the reads began, and it applies only committed
 * ones. So any later value of a row is a linearizable answer, provided that the row is still the shard's and still has its storage
 * id. Every entry other than a batch of writes may change that, and so revokes all permits. See permits.pml.
 */
public final class ReadPermits {
    private final RequestContext server;
    private final ShardState state;
    private final Replica replica;
    private final LongConsumer readCounter;
    private final DeferredTask confirmationTask;
    private List<Request> requests = new ArrayList<>();
    private boolean closed;

    /** Only the logic thread writes it, and router threads read it after each row. */
    private volatile long revocationCount;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Request(long[] positions, Consumer<ReadPermit> callback) {}

    /** {@code readCounter} gets the position of each answered read. */
    public ReadPermits(RequestContext server, ShardState state, Replica replica, LongConsumer readCounter) {
        this.server = server;
        this.state = state;
        this.replica = replica;
        this.readCounter = readCounter;
        this.confirmationTask = new DeferredTask(server.env().scheduler(), this::confirmLeadership);
    }

    /** See {@link ReadPermit.Source#requestPermit}. */
    public void requestPermit(long[] positions, Consumer<ReadPermit> callback) {
        requests.add(new Request(positions, callback));
        confirmationTask.request();
    }

    /** Must precede every change of the shard's state other than a write. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // It has one writer.
    public void revokePermits() {
        revocationCount++;
    }

    /** Revokes all permits, and grants no more. */
    public void close() {
        closed = true;
        revokePermits();
    }

    private void confirmLeadership() {
        List<Request> batch = requests;
        requests = new ArrayList<>();
        Consumer<Boolean> onConfirmation = confirmed -> {
            boolean isGranted = confirmed && servesReads();
            if (isGranted) {
                server.env().tracer().hitProbe(ShardProbe.READ_PERMIT_GRANTED);
            }
            batch.forEach(request ->
                    request.callback().accept(isGranted ? new Permit(request.positions()) : ReadPermit.REFUSED));
        };
        if (!server.rules().confirmsReadPermits()) {
            onConfirmation.accept(true);
        } else if (servesReads()) {
            replica.confirmRead(onConfirmation::accept);
        } else {
            onConfirmation.accept(false);
        }
    }

    /** Disputes, incomplete ranges and restores are rare, so ordinary reads deal with them. */
    private boolean servesReads() {
        return !closed
                && replica.isLeader()
                && !state.doubtsOwnership()
                && state.getScrub().getDisputesCount() == 0
                && state.getIncompleteRanges().getRestrictedPositions().isEmpty()
                && state.isCurrentRestoreToken(0)
                && !state.servesLoadedRows(0);
    }

    private final class Permit implements ReadPermit {
        private final long grantRevocationCount = revocationCount;
        private final CachedRowReader reader = state.createCachedRowReader();
        private final long[] positions;

        /** Null for a read whose chunk the shard does not serve. */
        private final @Nullable Extent[] extents;

        /** Null for a read that was not answered. */
        private final @Nullable ResultCode[] codes;

        Permit(long[] positions) {
            this.positions = positions;
            extents = new Extent[positions.length];
            codes = new ResultCode[positions.length];
            for (int index = 0; index < positions.length; index++) {
                int chunk = state.getSpace().getChunk(positions[index]);
                if (state.getAccess(chunk) == Access.SERVE) {
                    extents[index] = state.getOwnership().findOwnedExtent(chunk);
                }
            }
        }

        @Override
        public @Nullable CachedRow readRow(int index, ByteString key, int maxValueBytes) {
            Extent extent = extents[index];
            CachedRow row = extent == null ? null : reader.readRow(extent.storageId(), positions[index], key);
            if (row == null
                    || revocationCount != grantRevocationCount
                    || (maxValueBytes > 0 && row.value().size() > maxValueBytes)) {
                return null;
            }
            codes[index] = row.exists() ? ResultCode.RESULT_CODE_OK : ResultCode.RESULT_CODE_NO_MATCH;
            return row;
        }

        @Override
        public void countReads() {
            for (int index = 0; index < positions.length; index++) {
                ResultCode code = codes[index];
                if (code != null) {
                    server.replies().countResult(code);
                    readCounter.accept(positions[index]);
                }
            }
        }
    }
}
