package io.shardfence.routing;

import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardQueryReply;

/** The final reply to a shard query and the node that sent it. {@code reason} is empty unless the query failed. */
public record QueryResult(ShardQueryReply reply, int node, String reason) {
    static QueryResult createFailure(ResultCode code, String reason) {
        return new QueryResult(ShardQueryReply.newBuilder().setCode(code).build(), 0, reason);
    }

    public boolean isOk() {
        return reply.getCode() == ResultCode.RESULT_CODE_OK;
    }
}
