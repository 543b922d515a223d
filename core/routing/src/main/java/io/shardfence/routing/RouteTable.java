package io.shardfence.routing;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.RoutePages;
import io.shardfence.protocol.Topologies;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.RoutePage;
import io.shardfence.protocol.wire.RoutePageQuery;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.Topology;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;

/**
 * The presumed owner of each chunk. It begins as the map of version 0 and is corrected by the shards' hints, so a lookup never waits and
 * routing works without a coordinator.
 *
 * <p>A miss also starts a refresh, which reads from the coordinators what has changed in the whole map since the previous one. That saves
 * redirects, and is the only correction when the former owner cannot answer. See journal/decisions/route-refresh.md.
 */
final class RouteTable {
    static final int NO_SHARD = -1;

    private static final long NO_VERSION = -1;
    private static final long FETCH_TIMEOUT_MS = 2_000;
    /** Between refreshes, for a miss that has no hint or that keeps recurring. */
    private static final long URGENT_REFRESH_INTERVAL_MS = 200;
    /** Between the refreshes of a process, for misses that a hint corrects. This bounds the coordinators' load while chunks move. */
    private static final long REFRESH_INTERVAL_MS = 500;
    /** Each page of a refresh adds the urgent interval to the next one's delay, up to this many. Cluster version 8 has no deltas. */
    private static final int MAX_DELAYING_PAGE_COUNT = 10;

    private static final long FULL_REFRESH_INTERVAL_MS = 10_000;
    /** A request that was refused this many times is no longer following a short chain of hints. */
    private static final int URGENT_ATTEMPT_COUNT = 8;

    private final Environment env;
    private final TopologyCache topology;
    private final AdminRequests admin;
    private ChunkSpace space = new ChunkSpace(1);
    private Topology knownTopology = Topology.getDefaultInstance();
    private long mapVersion;

    /** Each chunk has its owner of {@link #baseVersion} or of a later version. No hint is stored here, since no delta would undo it. */
    private ChunkOwners owners = new ChunkOwners(1);

    /** These override {@link #owners} until the next page that covers them and is not outdated. */
    private ChunkOwners hints = new ChunkOwners(1);

    private long baseVersion = NO_VERSION;

    /** The chunk at which the unfinished refresh continues, or 0. */
    private int refreshCursor;

    /** The lowest version among the pages of the unfinished refresh. */
    private long refreshVersion;

    private int refreshPageCount;
    private boolean isFetching;
    /** Whether the latest page was ignored as outdated, so that no refresh corrects a wrong hint. */
    private boolean isCoordinatorOutdated;

    private long nextUrgentRefreshMs = Long.MIN_VALUE;
    private long nextRefreshMs = Long.MIN_VALUE;
    private long nextFullRefreshMs = Long.MIN_VALUE;
    private IntSupplier sharingTableCount = () -> 1;
    private BiConsumer<RoutePageQuery, RoutePage> pageListener = (query, page) -> {};
    private LongConsumer doubtfulHintListener = position -> {};

    RouteTable(Environment env, TopologyCache topology, AdminRequests admin) {
        this.env = env;
        this.topology = topology;
        this.admin = admin;
    }

    /** Passes each fetched page to {@code listener}. Together, {@code tableCount} such tables fetch as often as one. */
    void shareFetches(IntSupplier tableCount, BiConsumer<RoutePageQuery, RoutePage> listener) {
        sharingTableCount = tableCount;
        pageListener = listener;
    }

    /** Passes to {@code listener} each position whose hinted shard is unavailable while no refresh can correct the hint. */
    void setDoubtfulHintListener(LongConsumer listener) {
        doubtfulHintListener = listener;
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
        clearRoutes();
        mapVersion = currentMapVersion;
    }

    /** Follows a split that a reply or the topology shows, and keeps every route. A hint must not cover more than its chunk. */
    void observeChunkCount(int chunkCount) {
        if (chunkCount <= space.chunkCount() || chunkCount % space.chunkCount() != 0) {
            return;
        }
        env.tracer().hitProbe(ClientProbe.ROUTES_SPLIT);
        int factor = chunkCount / space.chunkCount();
        space = new ChunkSpace(chunkCount);
        owners = owners.splitChunks(factor);
        hints = hints.splitChunks(factor);
        refreshCursor *= factor;
    }

    /** Returns the presumed owner of {@code position}, or {@link #NO_SHARD}. */
    int getOwner(long position) {
        int owner = getPresumedOwner(getChunk(position));
        if (owner == NO_SHARD) {
            requestRefresh(true);
        }
        return owner;
    }

    /** Returns the owner of {@code position} in the map, without hints. */
    int getMapOwner(long position) {
        int chunk = getChunk(position);
        return owners.getOwner(chunk);
    }

    /** Returns the shard that overrides the map at {@code position}, or {@link #NO_SHARD}. */
    int getHint(long position) {
        int chunk = getChunk(position);
        return hints.getOwner(chunk);
    }

    void setHint(long position, int shard) {
        int chunk = getChunk(position);
        hints.setOwner(chunk, chunk + 1, shard);
    }

    /** Returns the next position after {@code position} at which the map, without hints, has another owner. */
    OptionalLong findRunEnd(long position) {
        int chunk = getChunk(position);
        int end = owners.findRunEnd(chunk);
        return end < space.chunkCount() ? OptionalLong.of(space.getFirstPosition(end)) : OptionalLong.empty();
    }

    /** Records that {@code shard} does not own {@code position}, and named {@code ownerHint} or {@link #NO_SHARD}. */
    void onNotOwner(long position, int shard, int ownerHint, int attemptCount) {
        int chunk = getChunk(position);
        boolean recurring = attemptCount >= URGENT_ATTEMPT_COUNT;
        if (getPresumedOwner(chunk) == shard) {
            if (ownerHint != NO_SHARD) {
                env.tracer().hitProbe(ClientProbe.OWNER_HINT_FOLLOWED);
                hints.setOwner(chunk, chunk + 1, ownerHint);
            } else if (recurring) {
                // The chain of hints from the first owner always leads to the present one.
                setInitialOwners(hints, chunk, chunk + 1);
                onImpossibleRoute();
            }
        }
        requestRefresh(ownerHint == NO_SHARD || recurring);
    }

    /** Records that the presumed owner of {@code position} neither served nor redirected. It may be a donor that is frozen or unreachable. */
    void onOwnerUnavailable(long position) {
        requestRefresh(true);
        if (isCoordinatorOutdated && getHint(position) != NO_SHARD) {
            doubtfulHintListener.accept(position);
        }
    }

    /**
     * Records that a presumed owner is not in the topology, or knows nothing of its chunk. The route may be from a history that a restore
     * of volumes has undone. Its versions then repeat, so that no delta would correct it.
     */
    void onImpossibleRoute() {
        long nowMs = env.scheduler().getNowMs();
        if (nowMs >= nextFullRefreshMs && baseVersion != NO_VERSION) {
            nextFullRefreshMs = nowMs + FULL_REFRESH_INTERVAL_MS;
            baseVersion = NO_VERSION;
            refreshCursor = 0;
        }
        requestRefresh(true);
    }

    /**
     * Installs the reply to {@code query}, which this or another table of the process has sent, if it continues this table's refresh.
     *
     * @return whether the table has changed, so that its next query differs
     */
    boolean installPage(RoutePageQuery query, RoutePage page) {
        followTopology();
        int formerChunkCount = space.chunkCount();
        observeChunkCount(page.getChunkCount());
        if (page.getRunLengthsCount() == 0
                || page.getChunkCount() != space.chunkCount()
                || query.getChunks().getStart() != refreshCursor
                || (query.hasAfterMapVersion() && query.getAfterMapVersion() > baseVersion)) {
            return space.chunkCount() != formerChunkCount;
        }
        isCoordinatorOutdated = isOutdated(page);
        if (isCoordinatorOutdated) {
            return space.chunkCount() != formerChunkCount;
        }
        env.tracer().hitProbe(ClientProbe.ROUTE_PAGE_INSTALLED);
        observeMapVersion(page.getMapVersion());
        int start = refreshCursor;
        refreshVersion = start == 0 ? page.getMapVersion() : Math.min(refreshVersion, page.getMapVersion());
        refreshPageCount = start == 0 ? 1 : refreshPageCount + 1;
        for (int run = 0; run < page.getRunLengthsCount(); run++) {
            int end = refreshCursor + page.getRunLengths(run);
            if (page.getOwners(run) != RoutePages.UNCHANGED_OWNER) {
                owners.setOwner(refreshCursor, end, page.getOwners(run));
            }
            refreshCursor = end;
        }
        hints.setOwner(start, refreshCursor, NO_SHARD);
        if (refreshCursor == space.chunkCount()) {
            delayNextRefresh(baseVersion == NO_VERSION ? 1 : Math.min(refreshPageCount, MAX_DELAYING_PAGE_COUNT));
            baseVersion = refreshVersion;
            refreshCursor = 0;
        }
        return true;
    }

    /**
     * A page of {@link #baseVersion} changes no owner, and only deletes hints. If a shard knows a later version, the hints are newer than
     * the page, and a coordinator without a quorum would delete them at every refresh.
     */
    private boolean isOutdated(RoutePage page) {
        return page.getMapVersion() < baseVersion || (page.getMapVersion() == baseVersion && baseVersion < mapVersion);
    }

    private int getPresumedOwner(int chunk) {
        int hint = hints.getOwner(chunk);
        return hint != NO_SHARD ? hint : owners.getOwner(chunk);
    }

    int getChunk(long position) {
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
        Topology former = knownTopology;
        knownTopology = next;
        // A cluster file may have a wrong chunk count, and a cluster may be created again with another.
        if (next.getChunkCount() >> next.getSplitCount() != former.getChunkCount() >> former.getSplitCount()) {
            clearRoutes();
            return;
        }
        observeChunkCount(next.getChunkCount());
        if (former.getVersion() == 0 && baseVersion == NO_VERSION) {
            setInitialOwners(owners, refreshCursor, space.chunkCount());
        }
    }

    private void clearRoutes() {
        space = new ChunkSpace(knownTopology.getChunkCount());
        owners = new ChunkOwners(space.chunkCount());
        hints = new ChunkOwners(space.chunkCount());
        setInitialOwners(owners, 0, space.chunkCount());
        baseVersion = NO_VERSION;
        refreshCursor = 0;
    }

    private void setInitialOwners(ChunkOwners target, int start, int end) {
        int factor = space.chunkCount() / Math.max(1, knownTopology.getChunkCount());
        for (ShardInfo shard : knownTopology.getShardsList()) {
            ChunkRange chunks = ChunkSpace.scaleRange(shard.getInitialChunks(), factor);
            target.setOwner(Math.max(start, chunks.getStart()), Math.min(end, chunks.getEnd()), shard.getId());
        }
    }

    private void requestRefresh(boolean isUrgent) {
        if (topology.getTopology().getVersion() == 0) {
            // The seed comes from a file, whose chunk count may be wrong.
            topology.requestRefresh();
        }
        long nowMs = env.scheduler().getNowMs();
        if (!isFetching && nowMs >= nextUrgentRefreshMs && (isUrgent || nowMs >= nextRefreshMs)) {
            fetchPage();
        }
    }

    private void delayNextRefresh(int intervalCount) {
        nextUrgentRefreshMs = env.scheduler().getNowMs() + URGENT_REFRESH_INTERVAL_MS * intervalCount;
    }

    private void fetchPage() {
        followTopology();
        isFetching = true;
        if (baseVersion != NO_VERSION) {
            nextRefreshMs = env.scheduler().getNowMs() + REFRESH_INTERVAL_MS * sharingTableCount.getAsInt();
        }
        RoutePageQuery query = createQuery();
        admin.sendRequest(AdminRequest.newBuilder().setRoutePage(query).build(), FETCH_TIMEOUT_MS, reply -> {
            isFetching = false;
            RoutePage page = reply.getRoutePage();
            boolean hasChanged = installPage(query, page);
            if (hasChanged) {
                pageListener.accept(query, page);
            }
            // Another table of the process may have advanced the refresh too.
            boolean hasAdvanced =
                    refreshCursor > 0 && refreshCursor != query.getChunks().getStart();
            if (hasAdvanced || (hasChanged && page.getRunLengthsCount() == 0)) {
                fetchPage();
            } else if (!hasChanged) {
                delayNextRefresh(1);
            }
        });
    }

    private RoutePageQuery createQuery() {
        int end = Math.min(space.chunkCount(), refreshCursor + RoutePages.MAX_CHUNK_COUNT);
        RoutePageQuery.Builder query = RoutePageQuery.newBuilder()
                .setChunks(ChunkSpace.createRange(refreshCursor, end))
                .setChunkCount(space.chunkCount());
        if (Topologies.getClusterVersion(knownTopology) >= VersionRange.VERSION_9) {
            query.setIsOpenEnded(true);
            if (baseVersion != NO_VERSION) {
                query.setAfterMapVersion(baseVersion);
            }
        }
        return query.build();
    }
}
