package io.shardfence.routing;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.RoutePage;
import io.shardfence.protocol.wire.RoutePageQuery;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;

/**
 * The presumed owner of each chunk. A page begins as the map of version 0 and is corrected by the shards' hints, so a
 * lookup never waits and routing works without a coordinator. Fetching a page only saves redirects.
 */
final class RouteTable {
    static final int NO_SHARD = -1;

    private static final int PAGE_CHUNK_COUNT = 4_096;
    private static final int MAX_CONCURRENT_FETCHES = 4;
    private static final long FETCH_TIMEOUT_MS = 2_000;
    /** Per page, for a miss that has no hint or that keeps recurring. */
    private static final long URGENT_FETCH_INTERVAL_MS = 200;
    /** Over all pages, for misses that a hint corrects. This bounds the coordinators' load while chunks move. */
    private static final long REFETCH_INTERVAL_MS = 500;
    /** A request that was refused this many times is no longer following a short chain of hints. */
    private static final int URGENT_ATTEMPT_COUNT = 8;

    private final Environment env;
    private final TopologyCache topology;
    private final AdminRequests admin;
    private final Int2ObjectLinkedOpenHashMap<Page> pages = new Int2ObjectLinkedOpenHashMap<>();
    private ChunkSpace space = new ChunkSpace(1);
    private Topology knownTopology = Topology.getDefaultInstance();
    private long mapVersion;
    private int fetchCount;
    private long nextRefetchMs = Long.MIN_VALUE;
    private IntSupplier sharingTableCount = () -> 1;
    private BiConsumer<ChunkRange, RoutePage> pageListener = (chunks, page) -> {};

    private static final class Page {
        final ChunkRange chunks;
        final short[] owners;
        long mapVersion = -1;
        long nextFetchMs = Long.MIN_VALUE;

        Page(ChunkRange chunks) {
            this.chunks = chunks;
            this.owners = new short[chunks.getEnd() - chunks.getStart()];
            Arrays.fill(owners, (short) NO_SHARD);
        }

        /** Ignores the part of the range that lies outside this page. */
        void setOwner(int start, int end, int owner) {
            int from = Math.max(start, chunks.getStart()) - chunks.getStart();
            int to = Math.min(end, chunks.getEnd()) - chunks.getStart();
            if (from < to) {
                Arrays.fill(owners, from, to, (short) owner);
            }
        }
    }

    RouteTable(Environment env, TopologyCache topology, AdminRequests admin) {
        this.env = env;
        this.topology = topology;
        this.admin = admin;
    }

    /** Passes each fetched page to {@code listener}. Together, {@code tableCount} such tables fetch as often as one. */
    void shareFetches(IntSupplier tableCount, BiConsumer<ChunkRange, RoutePage> listener) {
        sharingTableCount = tableCount;
        pageListener = listener;
    }

    /** Installs a page that another table of this process has fetched. */
    void installSharedPage(ChunkRange chunks, RoutePage fetched) {
        followTopology();
        observeChunkCount(fetched.getChunkCount());
        if (fetched.getChunkCount() == space.chunkCount()) {
            installPage(getPage(chunks.getStart()), fetched);
        }
    }

    /** Returns the highest map version in any result or route page so far. */
    long getMapVersion() {
        return mapVersion;
    }

    void observeMapVersion(long version) {
        mapVersion = Math.max(mapVersion, version);
    }

    int getChunkCount() {
        return space.chunkCount();
    }

    /** Forgets every route, and begins again from the present topology and {@code currentMapVersion}. */
    void resetRoutes(long currentMapVersion) {
        knownTopology = topology.getTopology();
        space = new ChunkSpace(knownTopology.getChunkCount());
        pages.clear();
        mapVersion = currentMapVersion;
    }

    /** Follows a split that a reply or the topology shows, and keeps every route. A hint must not cover more than its chunk. */
    void observeChunkCount(int chunkCount) {
        if (chunkCount <= space.chunkCount() || chunkCount % space.chunkCount() != 0) {
            return;
        }
        env.tracer().hitProbe(ClientProbe.ROUTES_SPLIT);
        int factor = chunkCount / space.chunkCount();
        List<Page> parents = List.copyOf(pages.values());
        space = new ChunkSpace(chunkCount);
        pages.clear();
        for (Page parent : parents) {
            ChunkRange chunks = ChunkSpace.scaleRange(parent.chunks, factor);
            for (int start = chunks.getStart(); start < chunks.getEnd(); start += PAGE_CHUNK_COUNT) {
                Page page = addPage(start);
                page.mapVersion = parent.mapVersion;
                for (int offset = 0; offset < page.owners.length; offset++) {
                    page.owners[offset] = parent.owners[(start + offset) / factor % PAGE_CHUNK_COUNT];
                }
            }
        }
    }

    /** Returns the presumed owner of {@code position}, or {@link #NO_SHARD}. */
    int getOwner(long position) {
        int chunk = getChunk(position);
        Page page = getPage(chunk);
        int owner = page.owners[chunk % PAGE_CHUNK_COUNT];
        if (owner == NO_SHARD) {
            fetchPage(page, true);
        }
        return owner;
    }

    /** Records that {@code shard} does not own {@code position}, and named {@code ownerHint} or {@link #NO_SHARD}. */
    void onNotOwner(long position, int shard, int ownerHint, int attemptCount) {
        int chunk = getChunk(position);
        Page page = getPage(chunk);
        boolean recurring = attemptCount >= URGENT_ATTEMPT_COUNT;
        if (page.owners[chunk % PAGE_CHUNK_COUNT] == shard) {
            if (ownerHint != NO_SHARD) {
                env.tracer().hitProbe(ClientProbe.OWNER_HINT_FOLLOWED);
                page.setOwner(chunk, chunk + 1, ownerHint);
            } else if (recurring) {
                // The chain of hints from the first owner always leads to the present one.
                setInitialOwners(page, chunk, chunk + 1);
            }
        }
        fetchPage(page, ownerHint == NO_SHARD || recurring);
    }

    /** Records that {@code position} stayed frozen for a shard's whole queue timeout, so its move may have committed. */
    void onChunkFrozen(long position) {
        fetchPage(getPage(getChunk(position)), true);
    }

    /**
     * Records that the presumed owner of {@code position} neither served it nor redirected. The chunk may have moved
     * although its donor, frozen or unreachable, cannot say so.
     */
    void onOwnerUnavailable(long position) {
        fetchPage(getPage(getChunk(position)), false);
    }

    private int getChunk(long position) {
        followTopology();
        return space.getChunk(position);
    }

    private void followTopology() {
        Topology current = topology.getTopology();
        if (current.getVersion() != knownTopology.getVersion() || knownTopology.getChunkCount() == 0) {
            adoptTopology(current);
        }
    }

    private void adoptTopology(Topology next) {
        // A cluster file may have a wrong chunk count, and a cluster may be created again with another.
        if (next.getChunkCount() >> next.getSplitCount()
                != knownTopology.getChunkCount() >> knownTopology.getSplitCount()) {
            space = new ChunkSpace(next.getChunkCount());
            pages.clear();
        }
        knownTopology = next;
        observeChunkCount(next.getChunkCount());
    }

    private Page getPage(int chunk) {
        int index = chunk / PAGE_CHUNK_COUNT;
        Page page = pages.get(index);
        if (page == null) {
            page = addPage(index * PAGE_CHUNK_COUNT);
            setInitialOwners(page, page.chunks.getStart(), page.chunks.getEnd());
        }
        return page;
    }

    private Page addPage(int start) {
        Page page = new Page(ChunkSpace.createRange(start, Math.min(space.chunkCount(), start + PAGE_CHUNK_COUNT)));
        pages.put(start / PAGE_CHUNK_COUNT, page);
        return page;
    }

    private void setInitialOwners(Page page, int start, int end) {
        int factor = space.chunkCount() / Math.max(1, knownTopology.getChunkCount());
        for (ShardInfo shard : knownTopology.getShardsList()) {
            ChunkRange chunks = ChunkSpace.scaleRange(shard.getInitialChunks(), factor);
            page.setOwner(Math.max(start, chunks.getStart()), Math.min(end, chunks.getEnd()), shard.getId());
        }
    }

    private void fetchPage(Page page, boolean urgent) {
        if (topology.getTopology().getVersion() == 0) {
            // The seed comes from a file, whose chunk count may be wrong.
            topology.requestRefresh();
        }
        long nowMs = env.scheduler().getNowMs();
        boolean refetch = !urgent && page.mapVersion >= 0;
        if (fetchCount >= MAX_CONCURRENT_FETCHES || nowMs < page.nextFetchMs || (refetch && nowMs < nextRefetchMs)) {
            return;
        }
        if (refetch) {
            nextRefetchMs = nowMs + REFETCH_INTERVAL_MS * sharingTableCount.getAsInt();
        }
        fetchCount++;
        page.nextFetchMs = Long.MAX_VALUE;
        int chunkCount = space.chunkCount();
        AdminRequest request = AdminRequest.newBuilder()
                .setRoutePage(RoutePageQuery.newBuilder().setChunks(page.chunks).setChunkCount(chunkCount))
                .build();
        admin.sendRequest(request, FETCH_TIMEOUT_MS, reply -> {
            fetchCount--;
            page.nextFetchMs = env.scheduler().getNowMs() + URGENT_FETCH_INTERVAL_MS;
            if (reply.getRoutePage().getChunkCount() == chunkCount) {
                installPage(page, reply.getRoutePage());
                pageListener.accept(page.chunks, reply.getRoutePage());
            } else {
                observeChunkCount(reply.getRoutePage().getChunkCount());
            }
        });
    }

    private void installPage(Page page, RoutePage fetched) {
        observeMapVersion(fetched.getMapVersion());
        if (fetched.getMapVersion() < page.mapVersion) {
            return;
        }
        env.tracer().hitProbe(ClientProbe.ROUTE_PAGE_INSTALLED);
        page.mapVersion = fetched.getMapVersion();
        int start = page.chunks.getStart();
        for (int run = 0; run < fetched.getRunLengthsCount(); run++) {
            int end = start + fetched.getRunLengths(run);
            page.setOwner(start, end, fetched.getOwners(run));
            start = end;
        }
    }
}
