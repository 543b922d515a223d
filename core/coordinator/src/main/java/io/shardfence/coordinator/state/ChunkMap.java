package io.shardfence.coordinator.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * The owner of every chunk. Only the pages that have changed are stored. Each split begins a new layer of pages, which overrides the
 * earlier ones, so it stores nothing itself. See journal/decisions/chunk-splits.md.
 */
public final class ChunkMap {
    public static final int PAGE_CHUNK_COUNT = 1024;

    private final KeyValueStore store;

    private final BitSet dirtyPages = new BitSet();
    private final List<OwnedChunks> shards = new ArrayList<>();
    private ChunkSpace space;
    private short[] owners;
    private ChangeVersions changeVersions;
    private long version;
    private int layer;

    /** The inverse of the map for one shard, derived when the state is opened. */
    private static final class OwnedChunks {
        private RoaringBitmap chunks = new RoaringBitmap();
        /** The splits that {@link #chunks} lacks. Its first use applies them, so no turn of the event loop does so for all shards. */
        private int pendingSplitCount;

        int count;
        long digest;
        int lastReceivedChunk = -1;

        RoaringBitmap getChunks() {
            if (pendingSplitCount > 0) {
                RoaringBitmap parents = chunks;
                chunks = new RoaringBitmap();
                for (long start = parents.nextValue(0); start >= 0; ) {
                    long end = parents.nextAbsentValue((int) start);
                    chunks.add(start << pendingSplitCount, end << pendingSplitCount);
                    start = parents.nextValue((int) end);
                }
                pendingSplitCount = 0;
            }
            return chunks;
        }

        void splitChunks() {
            pendingSplitCount++;
            count *= 2;
            lastReceivedChunk = -1;
        }
    }

    /** Receives a maximal run of chunks with one owner. */
    public interface RunVisitor {
        void visit(int start, int end, int owner);
    }

    ChunkMap(KeyValueStore store, Topology topology, long version, int layer) {
        this.layer = layer;
        this.store = store;
        this.version = version;
        space = new ChunkSpace(topology.getChunkCount());
        owners = new short[topology.getChunkCount()];
        changeVersions = new ChangeVersions(owners.length, version);
        for (ShardInfo shard : topology.getShardsList()) {
            ChunkRange initial = shard.getInitialChunks();
            Arrays.fill(owners, initial.getStart(), initial.getEnd(), (short) shard.getId());
        }
        store.scan(StoreKeys.MAP_PAGE.createKey(0), StoreKeys.MAP_PAGE.createEndKey(), (key, value) -> {
            long pageId = StoreKeys.readNumber(key, 0);
            int factor = 1 << (layer - (int) (pageId >> Integer.SIZE));
            int start = (int) pageId * PAGE_CHUNK_COUNT * factor;
            for (ByteBuffer page = ByteBuffer.wrap(value); page.hasRemaining(); start += factor) {
                Arrays.fill(owners, start, start + factor, page.getShort());
            }
            return true;
        });
        forEachRun(0, owners.length, (start, end, owner) -> {
            addChunks(owner, start, end);
            getOwnedChunks(owner).digest += space.digestRange(start, end);
        });
    }

    public ChunkSpace getSpace() {
        return space;
    }

    public long getVersion() {
        return version;
    }

    int getLayer() {
        return layer;
    }

    public int getOwner(int chunk) {
        return owners[chunk];
    }

    public int getChunkCount(int shard) {
        return getOwnedChunks(shard).count;
    }

    /** Returns the sum of {@link ChunkSpace#digestRange} over the chunks of {@code shard}. */
    public long getDigest(int shard) {
        return getOwnedChunks(shard).digest;
    }

    /** Counts the chunks of {@code shard} from {@code start} to {@code end} (exclusive). */
    public int getChunkCount(int shard, int start, int end) {
        return (int) getOwnedChunks(shard).getChunks().rangeCardinality(start, end);
    }

    /** Returns the first chunk of {@code shard} at or after {@code start}, or -1. */
    public int findNextChunk(int shard, int start) {
        return (int) getOwnedChunks(shard).getChunks().nextValue(start);
    }

    /** Returns the chunk of {@code shard} that has {@code rank} of its chunks below it. */
    public int selectChunk(int shard, int rank) {
        return getOwnedChunks(shard).getChunks().select(rank);
    }

    public boolean ownsAnyChunk(int shard, ChunkRange range) {
        int chunk = findNextChunk(shard, range.getStart());
        return chunk >= 0 && chunk < range.getEnd();
    }

    /** Returns the chunk that last moved to {@code shard}, or -1. It is a hint, and is lost at a restart. */
    public int getLastReceivedChunk(int shard) {
        return getOwnedChunks(shard).lastReceivedChunk;
    }

    /** Returns the first chunk after {@code start} that has another owner, or {@code end}. */
    public int findRunEnd(int start, int end) {
        return ChunkSpace.findRunEnd(owners, start, end);
    }

    /** Returns the first chunk from {@code start} on that may have changed its owner since {@code afterVersion}, or the chunk count. */
    public int findNextChange(int start, long afterVersion) {
        return changeVersions.findNextChange(start, afterVersion);
    }

    public void forEachRun(int start, int end, RunVisitor visitor) {
        int runStart = start;
        for (int chunk = start + 1; chunk <= end; chunk++) {
            if (chunk == end || owners[chunk] != owners[runStart]) {
                visitor.visit(runStart, chunk, owners[runStart]);
                runStart = chunk;
            }
        }
    }

    long incrementVersion() {
        return ++version;
    }

    /**
     * Gives each move's chunks to its recipient. A reshard turns many scattered runs into a few long ones, so the bitmaps
     * are rebuilt over the whole span, not changed run by run.
     */
    void transferChunks(List<Copy> moves) {
        IntSet changedShards = new IntLinkedOpenHashSet();
        int start = owners.length;
        int end = 0;
        for (Copy copy : moves) {
            assignOwner(copy);
            changedShards.add(copy.getDonor());
            changedShards.add(copy.getRecipient());
            start = Math.min(start, copy.getStartChunk());
            end = Math.max(end, copy.getEndChunk());
        }
        for (int shard : changedShards) {
            OwnedChunks owned = getOwnedChunks(shard);
            owned.count -= (int) owned.getChunks().rangeCardinality(start, end);
            owned.getChunks().remove((long) start, (long) end);
        }
        forEachRun(start, end, (runStart, runEnd, owner) -> {
            if (changedShards.contains(owner)) {
                addChunks(owner, runStart, runEnd);
            }
        });
        dirtyPages.set(start / PAGE_CHUNK_COUNT, (end - 1) / PAGE_CHUNK_COUNT + 1);
    }

    void splitChunks() {
        short[] parents = owners;
        space = new ChunkSpace(2 * parents.length);
        short[] children = new short[2 * parents.length];
        for (int chunk = 0; chunk < parents.length; chunk++) {
            children[2 * chunk] = parents[chunk];
            children[2 * chunk + 1] = parents[chunk];
        }
        owners = children;
        changeVersions = changeVersions.splitChunks();
        shards.forEach(OwnedChunks::splitChunks);
        layer++;
        int[] parentPages = dirtyPages.stream().toArray();
        dirtyPages.clear();
        for (int page : parentPages) {
            dirtyPages.set(2 * page, Math.min(2 * page + 2, (owners.length - 1) / PAGE_CHUNK_COUNT + 1));
        }
    }

    void saveDirtyPages() {
        dirtyPages.stream().forEach(page -> {
            int start = page * PAGE_CHUNK_COUNT;
            int count = Math.min(PAGE_CHUNK_COUNT, owners.length - start);
            ByteBuffer bytes = ByteBuffer.allocate(count * Short.BYTES);
            bytes.asShortBuffer().put(owners, start, count);
            store.put(StoreKeys.MAP_PAGE.createKey((long) layer << Integer.SIZE | page), bytes.array());
        });
        dirtyPages.clear();
    }

    /** Writes {@code owners}, from the page that begins at {@code firstChunk} on, for a map that is opened later. */
    static void storeOwners(KeyValueStore store, int firstChunk, ByteString owners) {
        int pageBytes = PAGE_CHUNK_COUNT * Short.BYTES;
        for (int offset = 0; offset < owners.size(); offset += pageBytes) {
            store.put(
                    StoreKeys.MAP_PAGE.createKey(firstChunk / PAGE_CHUNK_COUNT + offset / pageBytes),
                    owners.substring(offset, Math.min(owners.size(), offset + pageBytes))
                            .toByteArray());
        }
    }

    static void deleteOwners(KeyValueStore store) {
        store.deleteRange(StoreKeys.MAP_PAGE.createKey(0), StoreKeys.MAP_PAGE.createEndKey());
    }

    private void assignOwner(Copy copy) {
        for (int index = 0; index < copy.getRangeCount(); index++) {
            for (int chunk = copy.getRangeStart(index); chunk < copy.getRangeEnd(index); chunk++) {
                if (owners[chunk] != copy.getDonor()) {
                    throw new IllegalStateException("move " + copy.getMoveId() + " takes chunk " + chunk
                            + " from shard " + copy.getDonor() + ", but its owner is shard " + owners[chunk]);
                }
                owners[chunk] = (short) copy.getRecipient();
            }
            changeVersions.recordChange(copy.getRangeStart(index), copy.getRangeEnd(index), version);
            long digest = space.digestRange(copy.getRangeStart(index), copy.getRangeEnd(index));
            getOwnedChunks(copy.getDonor()).digest -= digest;
            getOwnedChunks(copy.getRecipient()).digest += digest;
        }
        getOwnedChunks(copy.getRecipient()).lastReceivedChunk = copy.getEndChunk() - 1;
    }

    private void addChunks(int shard, int start, int end) {
        OwnedChunks owned = getOwnedChunks(shard);
        if (end - start <= 2) {
            owned.getChunks().add(start);
            owned.getChunks().add(end - 1);
        } else {
            owned.getChunks().add((long) start, (long) end);
        }
        owned.count += end - start;
    }

    private OwnedChunks getOwnedChunks(int shard) {
        while (shards.size() <= shard) {
            shards.add(new OwnedChunks());
        }
        return shards.get(shard);
    }
}
