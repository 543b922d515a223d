package io.shardfence.server.migration;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.GarbageRange;
import io.shardfence.protocol.wire.ShardCheckpoint;
import io.shardfence.raft.PrefixedStore;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.shard.state.ShardImporter;
import java.nio.ByteBuffer;

/** Converts the tables of a shard other than its rows. The old checkpoint is deleted last, and so marks an unfinished shard. */
final class ShardConversion {
    private static final byte[] CHECKPOINT = {'m'};
    /** Keyed by the first chunk. */
    private static final char EXTENT = 'o';
    /** Keyed by the session. */
    private static final char SESSION_FLOOR = 's';
    /** Keyed by copy id and change index. The value is the changed key. */
    private static final char CHANGE = 'c';

    private static final char DIGEST_PAGE = 'd';
    /** A page of rows that are only read is this many times larger than one that is written. */
    private static final int READ_PAGE_FACTOR = 16;

    private ShardConversion() {}

    static void convertShard(KeyValueStore stateStore, int shard, Pager pager) {
        KeyValueStore store = new PrefixedStore(stateStore, RaftHost.getGroupPrefix(shard));
        byte[] stored = store.get(CHECKPOINT);
        if (stored == null) {
            return;
        }
        ShardCheckpoint checkpoint = Protos.parse(ShardCheckpoint.parser(), stored);
        for (GarbageRange range : checkpoint.getGarbageList()) {
            store.deleteRange(range.getStart().toByteArray(), range.getEnd().toByteArray());
        }
        KeyRange digests = getTableRange(DIGEST_PAGE);
        store.deleteRange(digests.start(), digests.end());

        ShardImporter importer = new ShardImporter(shard, store, checkpoint);
        pager.moveEntries(
                store,
                getTableRange(EXTENT),
                (key, value) -> importer.importExtent(ByteBuffer.wrap(key).getInt(1), value));
        pager.moveEntries(
                store,
                getTableRange(SESSION_FLOOR),
                (key, value) -> importer.importSessionFloor(ByteBuffer.wrap(key).getLong(1), value));
        pager.moveEntries(store, getTableRange(CHANGE), (key, value) -> {
            ByteBuffer fields = ByteBuffer.wrap(key).position(1);
            importer.importChange(fields.getLong(), fields.getLong(), ByteString.copyFrom(value));
        });
        importer.sampleRows((long) READ_PAGE_FACTOR * pager.getPageBytes(), pager::flush);
        importer.importCheckpoint();
        store.delete(CHECKPOINT);
        pager.flush();
    }

    private static KeyRange getTableRange(char table) {
        return new KeyRange(new byte[] {(byte) table}, new byte[] {(byte) (table + 1)});
    }
}
