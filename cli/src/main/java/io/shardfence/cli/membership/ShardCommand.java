package io.shardfence.cli.membership;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ChangeCommand;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.CommandGroup;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.ShardLists;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Table;
import io.shardfence.httpapi.ProtoTrees;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.CommandReply;
import io.shardfence.protocol.wire.ShardSummary;
import java.util.List;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Option;

@CommandLine.Command(
        description = "List or add shards. `drain` retires one.",
        subcommands = {ShardCommand.ListShards.class, ShardCommand.AddShards.class})
public final class ShardCommand extends CommandGroup {
    @CommandLine.Command(name = "list", description = "List the shards with their load and replicas.")
    static final class ListShards extends ClusterCommand {
        @Override
        protected int runCommand(AdminClient admin) {
            List<ShardSummary> shards = admin.getShards().getShardsList();
            Table table =
                    new Table("SHARD", "STATUS", "CHUNKS", "SIZE", "MOVES", "LEADER", "USABLE", "REPLICAS", "PROBLEM");
            for (ShardSummary shard : shards) {
                table.addRow(
                        shard.getShard(),
                        ProtoTrees.formatEnum(shard.getStatus()),
                        shard.getChunkCount(),
                        Sizes.formatBytes(shard.getByteCount()),
                        shard.getMovesInFlight(),
                        shard.getLeader(),
                        shard.getLiveReplicaCount(),
                        String.join(",", shard.getReplicasList()),
                        shard.getProblem());
            }
            printResult(Map.of("shards", shards), table::toString);
            return ExitCodes.OK;
        }
    }

    @CommandLine.Command(name = "add", description = "Add empty shards, which the balancer then fills.")
    static final class AddShards extends ChangeCommand {
        @Option(names = "--count", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
        private int count = 1;

        @Override
        protected int runCommand(AdminClient admin) {
            Command.Builder command = Command.newBuilder();
            command.getAddShardsBuilder().setCount(count);
            CommandReply reply = submitCommand(admin, "shard", command);
            return reportReply(
                    reply,
                    () -> (count == 1 ? "Added shard " : "Added shards ")
                            + ShardLists.formatShards(reply.getOutcome().getShardsList()) + ".");
        }
    }
}
