package io.shardfence.shard.context;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.SavedRows;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.transfer.Pacer;
import io.shardfence.transfer.TableTransfers;

/** What the shard replicas of one server share. A package that needs more declares an interface that extends this one. */
public interface ServerContext {
    long TICK_INTERVAL_MS = 20;

    Environment env();

    ShardRules rules();

    StateStore store();

    SavedRows savedRows();

    TableTransfers transfers();

    Pacer pacer();

    ShardDirectory directory();

    ReportBatcher reports();

    default long getNowMs() {
        return env().scheduler().getNowMs();
    }

    default TableFiles tableFiles() {
        return transfers().getFiles();
    }

    default void send(int peer, Lane lane, Envelope.Builder message) {
        env().network().send(peer, lane, message.build());
    }

    /** Sends a CopyRequest or a CopyReply, which may need a detour. */
    default void sendCopyMessage(int peer, Lane lane, Envelope.Builder message) {
        transfers().getDetours().sendMessage(env().network(), peer, lane, message);
    }
}
