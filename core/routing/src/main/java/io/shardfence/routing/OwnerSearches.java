package io.shardfence.routing;

import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.ScanKeys;
import io.shardfence.protocol.wire.ShardQuery;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Corrects a hint that neither its shard nor a coordinator can correct. A search follows the shards' hints from the map's owner, with scans
 * of one key. Only a shard that serves the chunk replaces the hint, so a failed search changes no route and delays no operation.
 */
final class OwnerSearches {
    private static final int MAX_SEARCH_COUNT = 256;
    private static final long QUERY_TIMEOUT_MS = 2_000;

    private final RouteTable routes;
    private final ShardQueries queries;
    private final IntSet searchedChunks = new IntOpenHashSet();

    OwnerSearches(RouteTable routes, ShardQueries queries) {
        this.routes = routes;
        this.queries = queries;
    }

    void startSearch(long position) {
        int chunk = routes.getChunk(position);
        if (searchedChunks.size() < MAX_SEARCH_COUNT && searchedChunks.add(chunk)) {
            new Search(position, chunk).queryShard(routes.getMapOwner(position));
        }
    }

    private final class Search {
        private final long position;
        private final int chunk;
        private final int hintedShard;
        private final IntSet visitedShards = new IntOpenHashSet();

        Search(long position, int chunk) {
            this.position = position;
            this.chunk = chunk;
            this.hintedShard = routes.getHint(position);
        }

        void queryShard(int shard) {
            if (shard == RouteTable.NO_SHARD || shard == hintedShard || !visitedShards.add(shard)) {
                searchedChunks.remove(chunk);
                return;
            }
            ScanKeys.Builder scan = ScanKeys.newBuilder()
                    .setFrom(RowCursor.newBuilder().setPosition(position))
                    .setMaxKeyCount(1);
            queries.sendUnroutedScan(
                    ShardQuery.newBuilder().setShard(shard).setScanKeys(scan),
                    QUERY_TIMEOUT_MS,
                    result -> onResult(shard, result));
        }

        private void onResult(int shard, QueryResult result) {
            // A hint that has changed meanwhile may be newer than this reply.
            if (routes.getHint(position) == hintedShard) {
                if (result.isOk()) {
                    routes.setHint(position, shard);
                } else if (result.reply().hasOwnerShard()) {
                    queryShard(result.reply().getOwnerShard());
                    return;
                }
            }
            searchedChunks.remove(chunk);
        }
    }
}
