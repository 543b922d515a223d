package io.shardfence.shard;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.shard.state.GarbageCollector;
import io.shardfence.shard.state.RowDigestCache;
import io.shardfence.shard.state.ShardRules;
import java.util.function.BooleanSupplier;

/** What the shard replicas of one server share. */
record ServerContext(
        Environment env,
        ShardRules rules,
        BooleanSupplier storeCongested,
        ShardDirectory directory,
        RowDigestCache digestCache,
        ClientReplies replies,
        CopyScheduler copyScheduler,
        GarbageCollector garbageCollector) {
    long getNowMs() {
        return env.scheduler().getNowMs();
    }

    void send(int peer, Lane lane, Envelope.Builder message) {
        env.network().send(peer, lane, message.build());
    }
}
