package io.shardfence.cli.backup;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.backup.Failures;
import io.shardfence.api.backup.FinalCheck;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.salvage.CheckedReplicaReader;
import io.shardfence.api.salvage.LaterClaims;
import io.shardfence.api.salvage.OwnedRanges;
import io.shardfence.api.salvage.Salvage;
import io.shardfence.api.salvage.Salvage.ReplicaReader;
import io.shardfence.api.salvage.SalvageSources;
import io.shardfence.cli.support.ClusterCommand;
import io.shardfence.cli.support.CommandIds;
import io.shardfence.cli.support.ExitCodes;
import io.shardfence.cli.support.Text;
import io.shardfence.config.DurableFiles;
import io.shardfence.httpapi.RowLineWriter;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.Restores;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.PositionRange;
import io.shardfence.protocol.wire.ShardInfo;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.StatusReply;
import io.shardfence.protocol.wire.StopCommand;
import io.shardfence.protocol.wire.Topology;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "salvage",
        description =
                "Save every row that some replica of a shard can still read, under the hold `salvage`, which stays. Exit 3 if an acknowledged write may be missing.")
public final class SalvageCommand extends ClusterCommand {
    private static final String HOLD_NAME = "salvage";
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(5);

    @Option(names = "--shard", required = true, paramLabel = "N", description = "The shard.")
    private int shard;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            description = "The new JSON Lines file, for `import`.")
    private Path output;

    private final List<String> warnings = new ArrayList<>();
    /** The positions that this shard claims, although they have moved to another one. */
    private List<PositionRange> outdatedRanges = List.of();

    @Override
    protected int runCommand(AdminClient admin) throws IOException, InterruptedException {
        try (ShardfenceClient client = ShardfenceClient.connect(getClusterFile(), getTimeout())) {
            return salvageShard(admin, client);
        }
    }

    private int salvageShard(AdminClient admin, ShardfenceClient client) throws IOException, InterruptedException {

        Topology topology = admin.getCurrentTopology();
        if (shard < 0 || shard >= topology.getShardsCount()) {
            throw new IllegalArgumentException(
                    "there is no shard " + shard + "; the shard count is " + topology.getShardsCount());
        } else if (Files.exists(output)) {
            throw new IllegalArgumentException("--output " + output + " exists");
        }
        StatusReply status = placeHold(admin);
        if (Restores.isUnfinished(status.getRestore())) {
            warnings.add(Restores.UNFINISHED_REASON);
        }
        Salvage salvage;
        try {
            SalvageSources sources = probeReplicas(client, topology);
            List<PositionRange> ranges = listRanges(admin, status, sources);
            LaterClaims laterClaims = readLaterClaims(client, topology, status, sources);
            outdatedRanges = laterClaims.listOutdatedRanges(ranges);
            if (!outdatedRanges.isEmpty()) {
                writeOutdatedRows(sources);
            }
            salvage = writeFile(
                    output, sources, laterClaims.listCurrentRanges(ranges), () -> requireSameMap(admin, status));
        } catch (CompletionException e) {
            throw Failures.createRetryable("cannot read on from a replica, so nothing was saved: " + e.getCause());
        }
        Map<String, Object> tree = new LinkedHashMap<>();
        tree.put("path", output.toString());
        tree.put("shard", shard);
        tree.put("map_version", status.getMapVersion());
        tree.put("row_count", salvage.getRowCount());
        tree.put("lost_ranges", formatRanges(salvage.getLostRanges()));
        tree.put("older_ranges", formatRanges(salvage.getOlderRanges()));
        tree.put("outdated_ranges", formatRanges(outdatedRanges));
        tree.put("warnings", warnings);
        printResult(tree, () -> describeResult(salvage, status.getMapVersion()));
        boolean isComplete = salvage.getLostRanges().isEmpty()
                && salvage.getOlderRanges().isEmpty()
                && outdatedRanges.isEmpty()
                && warnings.isEmpty();
        return isComplete ? ExitCodes.OK : ExitCodes.REFUSED;
    }

    /**
     * Returns a status under the hold, which outlives this process so that all shards' files follow one map. No move commits
     * once it is placed, so its drain, which an unavailable shard blocks, need not end. Coordinators that have logged a rollback
     * reject the hold, and commit no move until a recovery, which changes the map version.
     */
    private StatusReply placeHold(AdminClient admin) {
        String stopId = CommandIds.generateId(HOLD_NAME);
        StopCommand stop = StopCommand.newBuilder()
                .setHold(HOLD_NAME)
                .setReason("shardfence salvage")
                .build();
        long startNs = System.nanoTime();
        StatusReply status = admin.getStatus();
        if (!hasLoggedRollback(status)) {
            printNotice("a hold keeps chunks from moving; after the last shard, release it with: "
                    + formatCommand("start --hold " + HOLD_NAME));
        }
        while (!hasLoggedRollback(status)
                && status.getHoldsList().stream()
                        .noneMatch(hold -> hold.getName().equals(HOLD_NAME))) {
            if (System.nanoTime() - startNs > getTimeout().toNanos()) {
                throw Failures.createRetryable("stop " + stopId + " was not recorded within --timeout");
            }
            Duration timeout = DRAIN_TIMEOUT.plusMillis(status.getSettings().getStopGraceMs());
            Outcome outcome = admin.withTimeout(timeout).stop(stopId, stop).getOutcome();
            status = admin.getStatus();
            if (outcome.getStatus() != OutcomeStatus.OUTCOME_STATUS_RETRYABLE && !hasLoggedRollback(status)) {
                Failures.requireOk(outcome);
            }
        }
        return status;
    }

    private static boolean hasLoggedRollback(StatusReply status) {
        return status.getRolledBack();
    }

    private static void requireSameMap(AdminClient admin, StatusReply status) {
        if (admin.getBriefStatus().getMapVersion() != status.getMapVersion()) {
            throw Failures.createRejected("the hold " + HOLD_NAME
                    + " was released and chunks have moved, so nothing was saved; salvage every shard again");
        }
    }

    private SalvageSources probeReplicas(ShardfenceClient client, Topology topology) throws InterruptedException {
        ShardInfo info = topology.getShards(shard);
        SalvageSources sources =
                new SalvageSources(createReaders(client, topology, info), info.getTargetReplicasCount());
        sources.probeReplicas(Collections.min(List.of(CATCH_UP_TIMEOUT, getTimeout())));
        warnings.addAll(sources.listWarnings());
        return sources;
    }

    private static Map<String, ReplicaReader> createReaders(
            ShardfenceClient client, Topology topology, ShardInfo info) {
        Map<String, ReplicaReader> readers = new LinkedHashMap<>();
        for (NodeInfo node : topology.getNodesList()) {
            if (info.getReplicasList().contains(node.getId())) {
                readers.put(
                        node.getName(),
                        new CheckedReplicaReader(
                                request -> client.salvageRows(topology, info.getId(), node.getId(), request)));
            }
        }
        return readers;
    }

    /** A shard without a leader shows no rollback to the coordinators, so the other shards are read even if none is logged. */
    private LaterClaims readLaterClaims(
            ShardfenceClient client, Topology topology, StatusReply status, SalvageSources sources)
            throws InterruptedException {
        List<Map<String, ReplicaReader>> readersByShard = topology.getShardsList().stream()
                .filter(info -> info.getId() != shard)
                .map(info -> createReaders(client, topology, info))
                .toList();
        return LaterClaims.readClaims(
                sources.listReaders(),
                readersByShard,
                Math.max(sources.getMapVersion(), hasLoggedRollback(status) ? 0 : status.getMapVersion()));
    }

    /** These rows are kept, because this shard may have acknowledged writes to them after it had lost the move. */
    private void writeOutdatedRows(SalvageSources sources) throws IOException, InterruptedException {
        if (Files.exists(getOutdatedPath())) {
            throw new IllegalArgumentException(getOutdatedPath() + " exists; delete it, or choose another --output");
        }
        writeFile(getOutdatedPath(), sources, outdatedRanges, () -> {});
    }

    private Path getOutdatedPath() {
        return output.resolveSibling(output.getFileName() + ".outdated");
    }

    private List<PositionRange> listRanges(AdminClient admin, StatusReply status, SalvageSources sources) {
        // The coordinators log a rollback only once a shard's leader has reported to them.
        boolean isRolledBack = hasLoggedRollback(status) || sources.getMapVersion() > status.getMapVersion();
        if (sources.listReaders().isEmpty()) {
            if (isRolledBack || isForming(admin)) {
                warnings.add(
                        "the coordinator may have lost committed entries, so the lost ranges may not be the shard's chunks");
            }
            return OwnedRanges.readFromMap(admin, shard);
        } else if (!isRolledBack && !isOfLostHistory(admin, sources)) {
            return OwnedRanges.readFromMap(admin, shard);
        }
        warnings.add(
                "the coordinator has lost committed entries, so the file has the chunks that the shard itself claims;"
                        + " a chunk that was moving may be in no shard's file, or in two if the other shard does not answer or chunks have moved since");
        return OwnedRanges.readFromReplica(sources.listReaders().get(0));
    }

    /** A forming shard has had no directive, so any chunk that it claims is from a history that the coordinators lack. */
    private boolean isOfLostHistory(AdminClient admin, SalvageSources sources) {
        // The shard may form between the first two conditions.
        return isForming(admin)
                && !OwnedRanges.readFromReplica(sources.listReaders().get(0)).isEmpty()
                && isForming(admin);
    }

    private boolean isForming(AdminClient admin) {
        return admin.getCurrentTopology().getShards(shard).getStatus() == ShardStatus.SHARD_STATUS_FORMING;
    }

    /** The file gets its name only if {@code finalCheck} throws nothing. */
    private Salvage writeFile(Path path, SalvageSources sources, List<PositionRange> ranges, FinalCheck finalCheck)
            throws IOException, InterruptedException {
        Path directory = Objects.requireNonNull(path.toAbsolutePath().getParent());
        Path temporaryPath = Files.createTempFile(directory, path.getFileName() + ".", ".partial");
        temporaryPath.toFile().deleteOnExit();
        Salvage salvage;
        try (RowLineWriter writer = new RowLineWriter(Files.newOutputStream(temporaryPath))) {
            salvage = new Salvage(sources, writer);
            salvage.writeRows(ranges);
        }
        try (FileChannel channel = FileChannel.open(temporaryPath)) {
            channel.force(true);
        }
        finalCheck.run();
        Files.move(temporaryPath, path);
        DurableFiles.syncDirectory(directory);
        return salvage;
    }

    private String describeResult(Salvage salvage, long mapVersion) {
        StringJoiner text = new StringJoiner("\n")
                .add("wrote " + Text.escapeUnprintable(output.toString()) + ": shard " + shard + ", "
                        + salvage.getRowCount() + " rows, map version " + mapVersion);
        formatRanges(salvage.getLostRanges())
                .forEach(range -> text.add("lost: no replica can read all rows of the positions " + range));
        formatRanges(salvage.getOlderRanges())
                .forEach(range -> text.add(
                        "older: the positions " + range + " are from a replica that may lack their last writes"));
        formatRanges(outdatedRanges)
                .forEach(range -> text.add("outdated: the positions " + range
                        + " have moved to another shard, whose file has their rows; this shard's older ones are in "
                        + Text.escapeUnprintable(getOutdatedPath().toString())));
        warnings.forEach(warning -> text.add("warning: " + Text.escapeUnprintable(warning)));
        return text.toString();
    }

    /** Uses the syntax of {@code export --range}, which excludes the end. */
    static List<String> formatRanges(List<PositionRange> ranges) {
        return ranges.stream()
                .map(range -> Positions.formatHex(range.getStart()) + ".."
                        + (range.getEnd() == -1 ? "100%" : Positions.formatHex(range.getEnd() + 1)))
                .toList();
    }
}
