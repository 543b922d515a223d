package io.shardfence.shard.node;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.SavedRows;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.shard.backup.BackupWork;
import io.shardfence.shard.context.ReportBatcher;
import io.shardfence.shard.context.ShardDirectory;
import io.shardfence.shard.copy.CopyScheduler;
import io.shardfence.shard.load.LoadContext;
import io.shardfence.shard.load.TableBuilds;
import io.shardfence.shard.query.QueryContext;
import io.shardfence.shard.request.ClientReplies;
import io.shardfence.shard.state.ShardRules;
import io.shardfence.transfer.Pacer;
import io.shardfence.transfer.TableTransfers;

/** The components of which a server has one. Each lower package sees them through its own context interface. */
public record ServerServices(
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
        CopyScheduler copyScheduler)
        implements LoadContext, QueryContext {}
