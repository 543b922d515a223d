package io.shardfence.simulator.fault;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.simulator.cluster.SimulatedNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Changes the stored rows of one replica, as faulty memory would before their block's checksum is computed. */
public final class WrongRows {
    private static final byte ROW_TABLE = 'r';
    private static final byte DELETE_RECORD_TABLE = 'd';
    private static final int PREFIX_BYTES = RaftHost.getGroupPrefix(0).length;

    /** The table and the storage id precede the position. */
    private static final int POSITION_OFFSET = PREFIX_BYTES + 1 + Long.BYTES;

    private static final int KEY_OFFSET = POSITION_OFFSET + Long.BYTES;

    /** The row version, the checksum and the marker. */
    private static final int TRAILER_BYTES = 16;

    private WrongRows() {}

    /** Returns the keys of the owned and staged rows of {@code shard} in the node's store. */
    public static List<byte[]> listRowKeys(SimulatedNode node, int shard) {
        return listKeys(node, shard, WrongRows::isRowKey);
    }

    public static List<byte[]> listDeleteRecordKeys(SimulatedNode node, int shard) {
        return listKeys(node, shard, key -> key.length >= KEY_OFFSET && key[PREFIX_BYTES] == DELETE_RECORD_TABLE);
    }

    private static List<byte[]> listKeys(SimulatedNode node, int shard, Predicate<byte[]> filter) {
        KeyRange range = RaftHost.getGroupRange(shard);
        List<byte[]> keys = new ArrayList<>();
        node.getStateStore().scan(range.start(), range.end(), (key, value) -> !filter.test(key) || keys.add(key));
        return keys;
    }

    public static void flipValueBit(SimulatedNode node, byte[] key) {
        node.getStateStore().put(key, flipBit(readValue(node, key), 0));
    }

    /** Flips the lowest bit of the stored position of the first row of {@code shard}. */
    public static void flipPositionBit(SimulatedNode node, int shard) {
        byte[] key = listRowKeys(node, shard).get(0);
        node.getStateStore().put(flipBit(key, Byte.SIZE * (KEY_OFFSET - 1)), readValue(node, key));
        node.getStateStore().delete(key);
    }

    /** Gives the row another value with a valid checksum, as if the replica had missed a write. */
    public static void replaceValue(SimulatedNode node, byte[] key, byte value) {
        byte[] stored = readValue(node, key);
        ByteBuffer trailer = ByteBuffer.wrap(stored, stored.length - TRAILER_BYTES, TRAILER_BYTES)
                .slice();
        int version = trailer.getInt(0);
        int checksum = RowChecksums.computeChecksum(
                ByteString.copyFrom(key).substring(KEY_OFFSET), ByteString.copyFrom(new byte[] {value}));
        node.getStateStore()
                .put(
                        key,
                        ByteBuffer.allocate(1 + TRAILER_BYTES)
                                .put(value)
                                .putInt(version)
                                .putInt(checksum ^ version)
                                .putLong(trailer.getLong(2 * Integer.BYTES))
                                .array());
    }

    public static boolean isRowKey(byte[] key) {
        return key.length >= KEY_OFFSET && key[0] == RaftHost.getGroupPrefix(0)[0] && key[PREFIX_BYTES] == ROW_TABLE;
    }

    public static byte[] flipBit(byte[] bytes, int bit) {
        byte[] flipped = bytes.clone();
        flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        return flipped;
    }

    private static byte[] readValue(SimulatedNode node, byte[] key) {
        return Objects.requireNonNull(node.getStateStore().get(key));
    }
}
