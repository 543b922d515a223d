package io.shardfence.simulator;

import com.google.protobuf.ByteString;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.RowChecksums;
import io.shardfence.protocol.env.LoadWorkers;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.FileRange;
import io.shardfence.protocol.wire.LoadSource;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ServeFiles;
import io.shardfence.simulator.cluster.Draws;
import io.shardfence.simulator.cluster.SimulatedCluster;
import io.shardfence.simulator.workload.OperatorClient;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stands in for the repository of a restore or the files of an import. Until {@link #endFaults}, some reads fail or hang. */
final class MemorySource {
    private static final int MAX_DELAY_MS = 300;
    private static final int MAX_PROBE_DELAY_MS = 30;
    private static final int PROBE_TIMEOUT_MS = 10_000;
    private static final int HANG_MS = 25_000;

    private final RandomGenerator random;
    private final List<Row> rows;
    private final long tableByteCount;
    private double failureChance;
    private long extraDelayMs;
    private boolean suppliesDataDuringDelay;
    private boolean answersProbes = true;

    /** Creates rows whose keys begin with {@code keyPrefix}. A third of them have one tag, and so one position. */
    MemorySource(SimulatedCluster cluster, RandomGenerator random, String keyPrefix) {
        this.random = random;
        int paddingLength = (int) Draws.drawLogUniform(random, 1, 2_000);
        rows = IntStream.range(0, random.nextInt(20, 120))
                .mapToObj(index -> RowChecksums.createRow(
                        ByteString.copyFromUtf8(keyPrefix + (index % 3 == 0 ? "{tag}" : "-") + index),
                        ByteString.copyFromUtf8("value-" + index + ".".repeat(paddingLength))))
                .sorted(Comparator.comparing((Row row) -> Positions.hashKey(row.getKey()), Long::compareUnsigned)
                        .thenComparing(Row::getKey, ByteString.unsignedLexicographicalComparator()))
                .toList();
        // From one file for each shard to about fifty for the cluster, however large the rows really are.
        tableByteCount = Draws.drawLogUniform(random, 1, 64)
                * Math.min(4L * cluster.getShape().maxPageBytes(), 64 << 10);
        failureChance = random.nextBoolean() ? 0 : 0.1;
        cluster.setLoadWorkers(node -> new Workers(node.getProcess()));
    }

    /** Returns the rows in row order. */
    List<Row> getRows() {
        return rows;
    }

    /** Returns the command of a job that loads these rows, once {@code spec} is set as its kind. */
    Command createCommand(
            String jobId,
            BiConsumer<BeginRepositoryJobCommand.Builder, LoadSpec.Builder> setKind,
            LoadSpec.Builder spec) {
        Command.Builder command = Command.newBuilder().setId(jobId);
        setKind.accept(
                command.getBeginRepositoryJobBuilder(),
                spec.setBackup(spec.getServedManifest().isEmpty() ? "backup" : "")
                        .setTableByteCount(tableByteCount)
                        .setExpectedRowCount(rows.size()));
        command.getBeginRepositoryJobBuilder().getSubmissionBuilder().setTimeoutMs(OperatorClient.MAX_TIMEOUT_MS / 2);
        return command.build();
    }

    /** Stands for a command that is killed after it has served its rows, and before their first commit. */
    void ignoreProbes() {
        answersProbes = false;
    }

    /** Makes every later read of the rows take {@code delayMs} longer. */
    void delayReads(long delayMs) {
        extraDelayMs = delayMs;
    }

    /** As {@link #delayReads}, for a source that supplies some data in each second of the delay. */
    void throttleReads(long delayMs) {
        delayReads(delayMs);
        suppliesDataDuringDelay = true;
    }

    void failAllReads() {
        failureChance = 1;
    }

    void endFaults() {
        failureChance = 0;
    }

    private boolean readRows(long firstPosition, long lastPosition, LoadWorkers.RowVisitor visitor) throws IOException {
        for (Row row : rows) {
            long position = Positions.hashKey(row.getKey());
            if (Long.compareUnsigned(position - firstPosition, lastPosition - firstPosition) <= 0
                    && !visitor.visitRow(position, row)) {
                return false;
            }
        }
        if (Draws.drawChance(random, failureChance)) {
            throw new IOException("the simulated source has failed");
        }
        return true;
    }

    private final class Workers implements LoadWorkers {
        private final FakeProcess process;
        private long readCount;

        Workers(FakeProcess process) {
            this.process = process;
        }

        @Override
        public void startTask(
                LoadSource source, RepositoryAccess access, Task task, Consumer<@Nullable Failure> onEnd) {
            for (long delayMs = 0; suppliesDataDuringDelay && delayMs < extraDelayMs; delayMs += 1_000) {
                process.schedule(delayMs, () -> readCount++);
            }
            process.schedule(
                    Draws.drawChance(random, failureChance / 10)
                            ? HANG_MS
                            : extraDelayMs + Draws.drawLogUniform(random, 1, MAX_DELAY_MS),
                    () -> {
                        try {
                            task.runTask(MemorySource.this::readRows);
                            onEnd.accept(null);
                        } catch (IOException e) {
                            onEnd.accept(new Failure(e.toString(), false));
                        }
                    });
        }

        @Override
        public long getReadCount() {
            return readCount;
        }

        @Override
        public void probeCommand(LoadSource source, Consumer<@Nullable Failure> onEnd) {
            if (answersProbes && !Draws.drawChance(random, failureChance / 10)) {
                process.schedule(Draws.drawLogUniform(random, 1, MAX_PROBE_DELAY_MS), () -> onEnd.accept(null));
            } else {
                process.schedule(PROBE_TIMEOUT_MS, () -> onEnd.accept(new Failure("the command is silent", false)));
            }
        }

        @Override
        public void serveFiles(ServeFiles answers, Consumer<List<FileRange>> onReads) {
            throw new UnsupportedOperationException("no simulated command serves files");
        }
    }
}
