package io.shardfence.transfer;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.PieceRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The pieces of one file that were requested from one source, until they can be appended in order. */
final class PieceBuffer {
    private final PeerWindow window;
    /** By offset, which ascends. */
    private final Map<Long, Slot> slots = new LinkedHashMap<>();

    private long byteCount;

    PieceBuffer(PeerWindow window) {
        this.window = window;
    }

    long getByteCount() {
        return byteCount;
    }

    void addRequest(PieceRequest request) {
        slots.put(request.getOffset(), new Slot(request));
        byteCount += request.getByteCount();
        window.inFlightBytes += request.getByteCount();
    }

    /** Returns false for a piece that is a duplicate or was not requested. */
    boolean addPiece(long offset, ByteString data) {
        Slot slot = slots.get(offset);
        if (slot == null || slot.data != null || slot.request.getByteCount() != data.size()) {
            return false;
        }
        slot.data = data;
        window.inFlightBytes -= data.size();
        return true;
    }

    /** Removes and returns the piece at {@code offset}, if it has arrived. */
    @Nullable
    ByteString takePiece(long offset) {
        Slot slot = slots.get(offset);
        if (slot == null || slot.data == null) {
            return null;
        }
        slots.remove(offset);
        byteCount -= slot.data.size();
        return slot.data;
    }

    /** Returns the requests that have timed out, with {@code nowUs} as their send time. */
    List<PieceRequest> renewRequests(long nowUs) {
        List<PieceRequest> requests = new ArrayList<>();
        for (Slot slot : slots.values()) {
            if (slot.data == null && nowUs - slot.request.getSendTimeUs() >= window.getTimeoutMs() * 1000) {
                slot.request = slot.request.toBuilder().setSendTimeUs(nowUs).build();
                requests.add(slot.request);
            }
        }
        return requests;
    }

    void clear() {
        for (Slot slot : slots.values()) {
            window.inFlightBytes -= slot.data == null ? slot.request.getByteCount() : 0;
        }
        slots.clear();
        byteCount = 0;
    }

    private static final class Slot {
        PieceRequest request;

        @Nullable
        ByteString data;

        Slot(PieceRequest request) {
            this.request = request;
        }
    }
}
