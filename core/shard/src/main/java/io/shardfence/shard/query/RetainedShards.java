package io.shardfence.shard.query;

import static io.shardfence.shard.context.QueryReplies.createReply;

import io.shardfence.protocol.env.DamagedKeysException;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.raft.RetainedRows;
import io.shardfence.raft.host.RaftHost;
import io.shardfence.shard.state.ShardState;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets a salvage read the rows that a replica without state keeps until a source has verified its own. */
public final class RetainedShards {
    private final QueryContext server;
    private final RaftHost raftHost;
    /** A salvage reads many pages of one shard, and opening a state scans its metadata. */
    private @Nullable SalvageReader lastReader;

    public RetainedShards(QueryContext server, RaftHost raftHost) {
        this.server = server;
        this.raftHost = raftHost;
    }

    public void salvageRows(int peer, ShardQuery query) {
        Consumer<ShardQueryReply.Builder> respond = reply -> QueryHandler.sendReply(server, peer, query, reply);
        QueryHandler.scheduleRead(
                server,
                peer,
                query,
                () -> raftHost.findRetainedRows(query.getShard())
                        .flatMap(rows -> openReader(query.getShard(), rows))
                        .ifPresentOrElse(
                                reader -> reader.readPage(query.getSalvageRows(), respond),
                                () -> respond.accept(createReply(ResultCode.RESULT_CODE_NOT_LEADER))));
    }

    private Optional<SalvageReader> openReader(int shard, RetainedRows rows) {
        if (lastReader == null
                || lastReader.state().getShard() != shard
                || lastReader.appliedIndex() != rows.appliedIndex()) {
            try {
                ShardState state = new ShardState(shard, rows.store(), server.rules(), server.env());
                lastReader = new SalvageReader(server, state, rows.appliedIndex(), true);
            } catch (DamagedKeysException e) {
                return Optional.empty();
            }
        }
        return Optional.of(lastReader);
    }
}
