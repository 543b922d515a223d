package io.shardfence.shard.context;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.SavedRows;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.shard.backup.BackupWork;
import io.shardfence.shard.copy.CopyScheduler;
import io.shardfence.shard.load.TableBuilds;
import io.shardfence.shard.request.ClientReplies;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.transfer.Pacer;
import io.shardfence.transfer.TableTransfers;

/** What the shard replicas of one server share. */
public record ServerContext(
        Environment env,
        ShardRules rules,
        StateStore store,
        SavedRows savedRows,
        TableTransfers transfers,
        Pacer pacer,
        ShardDirectory directory,
        ReportBatcher reports,
        ClientReplies replies,
        BackupWork backupWork,
        TableBuilds tableBuilds,
        CopyScheduler copyScheduler) {
    public long getNowMs() {
        return env.scheduler().getNowMs();
    }

    public TableFiles tableFiles() {
        return transfers.getFiles();
    }

    public void send(int peer, Lane lane, Envelope.Builder message) {
        env.network().send(peer, lane, message.build());
    }

    /** Sends a CopyRequest or a CopyReply, which may need a detour. */
    public void sendCopyMessage(int peer, Lane lane, Envelope.Builder message) {
        transfers.getDetours().sendMessage(env.network(), peer, lane, message);
    }
}
