package io.shardfence.shard.context;

import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardQueryReply;

public final class QueryReplies {
    private QueryReplies() {}

    public static ShardQueryReply.Builder createReply(ResultCode code) {
        return ShardQueryReply.newBuilder().setCode(code);
    }
}
