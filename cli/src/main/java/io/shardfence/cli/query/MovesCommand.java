package io.shardfence.cli.query;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.Durations;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Table;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.MoveSummary;
import io.shardfence.protocol.wire.MovesReply;
import picocli.CommandLine.Command;

@Command(description = "List the moves in flight.")
public final class MovesCommand extends ClusterCommand {
    @Override
    protected int runCommand(AdminClient admin) {
        MovesReply reply = admin.getMoves();
        printResult(reply, () -> describeMoves(reply));
        return ExitCodes.OK;
    }

    private static String describeMoves(MovesReply reply) {
        Table table =
                new Table("MOVE", "START", "CHUNKS", "FROM", "TO", "PHASE", "COPIED", "AGE", "JOB", "WAITING FOR");
        for (MoveSummary move : reply.getMovesList()) {
            table.addRow(
                    move.getId(),
                    Positions.formatHex(move.getStart()),
                    move.getChunkCount(),
                    move.getFrom(),
                    move.getTo(),
                    move.getPhase(),
                    Sizes.formatBytes(move.getBytesDone()) + " of " + Sizes.formatBytes(move.getBytesTotal()),
                    Durations.formatMillis(move.getAgeMs()),
                    move.getJob(),
                    move.getWaitingFor());
        }
        return table.formatOr("No moves in flight.");
    }
}
