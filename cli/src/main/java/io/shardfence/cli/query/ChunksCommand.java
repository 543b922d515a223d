package io.shardfence.cli.query;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Table;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.ChunkSummary;
import io.shardfence.protocol.wire.TopChunksReply;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "List the hottest and the largest chunks.")
public final class ChunksCommand extends ClusterCommand {
    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "The length of each list, up to 100 (default: ${DEFAULT-VALUE}).")
    private int limit = 10;

    @Override
    protected int runCommand(AdminClient admin) {
        TopChunksReply reply = admin.getTopChunks(limit);
        printResult(
                reply,
                () -> "Hottest:\n" + describeChunks(reply.getHottestList(), "No recent operations.") + "\n\nLargest:\n"
                        + describeChunks(reply.getLargestList(), "No rows."));
        return ExitCodes.OK;
    }

    private static String describeChunks(List<ChunkSummary> chunks, String emptyText) {
        Table table = new Table("START", "END", "SHARD", "SIZE", "OPERATIONS/S");
        for (ChunkSummary chunk : chunks) {
            table.addRow(
                    Positions.formatHex(chunk.getStart()),
                    Positions.formatHex(chunk.getEnd()),
                    chunk.getOwner(),
                    chunk.hasByteCount() ? Sizes.formatBytes(chunk.getByteCount()) : "-",
                    chunk.hasOperationsPerSecond() ? chunk.getOperationsPerSecond() : "-");
        }
        return table.formatOr(emptyText);
    }
}
