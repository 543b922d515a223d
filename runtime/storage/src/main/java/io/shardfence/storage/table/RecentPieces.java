package io.shardfence.storage.table;

import com.google.protobuf.ByteString;
import io.shardfence.config.PieceArrays;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/** The pieces that were written last, so that relaying them reads nothing from the disk. For the I/O threads. */
final class RecentPieces {
    private static final int MAX_PIECE_COUNT = 64;

    private final TreeMap<Position, ByteString> pieces =
            new TreeMap<>(Comparator.comparingLong(Position::id).thenComparingLong(Position::offset));
    private final ArrayDeque<Position> positionsByAge = new ArrayDeque<>();

    /** Takes ownership of {@code piece}. */
    synchronized void add(long id, long offset, ByteString piece) {
        Position position = new Position(id, offset);
        pieces.put(position, piece);
        positionsByAge.add(position);
        if (positionsByAge.size() > MAX_PIECE_COUNT) {
            recyclePiece(positionsByAge.remove());
        }
    }

    synchronized void removeFile(long id) {
        positionsByAge.stream().filter(position -> position.id() == id).forEach(this::recyclePiece);
        positionsByAge.removeIf(position -> position.id() == id);
    }

    /** Fills the start of {@code target}, and returns false unless all of the bytes are here. */
    synchronized boolean read(long id, long offset, byte[] target, int byteCount) {
        for (int copiedBytes = 0; copiedBytes < byteCount; ) {
            long nextOffset = offset + copiedBytes;
            Map.Entry<Position, ByteString> entry = pieces.floorEntry(new Position(id, nextOffset));
            if (entry == null
                    || entry.getKey().id() != id
                    || entry.getKey().offset() + entry.getValue().size() <= nextOffset) {
                return false;
            }
            int start = (int) (nextOffset - entry.getKey().offset());
            int length = Math.min(entry.getValue().size() - start, byteCount - copiedBytes);
            entry.getValue().substring(start, start + length).copyTo(target, copiedBytes);
            copiedBytes += length;
        }
        return true;
    }

    private void recyclePiece(Position position) {
        ByteString piece = pieces.remove(position);
        if (piece != null) {
            PieceArrays.recycle(piece);
        }
    }

    private record Position(long id, long offset) {}
}
