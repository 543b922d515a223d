package io.shardfence.backup.repository;

import io.shardfence.api.backup.RowCounter;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.BackupLayer;
import io.shardfence.protocol.wire.BackupPart;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.PartSummary;
import io.shardfence.protocol.wire.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the newest row or delete of each key in some chunks. The chunks for which the input has all rows get a part of their own, which
 * hides older layers and needs no deletes.
 */
final class PartMerger {
    private static final int MAX_FILE_BYTES = 32 << 20;

    /** A reader only tests {@code BackupRun.delete_version} for 0. */
    private static final int DELETE_VERSION = 1;

    private final Repository repository;
    private final RowCounter counter;
    private final Output allRows;
    private final Output changes;

    /** {@code counter} gets the rows and deletes that are written. */
    PartMerger(Repository repository, String directory, RowCounter counter) {
        this.repository = repository;
        this.counter = counter;
        allRows = new Output(directory + "/full", false);
        changes = new Output(directory + "/changes", true);
    }

    /** Returns up to two parts, which together have {@code chunks}. Those must be ascending. */
    BackupLayer mergeChunks(BackupReader reader, ChunkSpace space, List<ChunkRange> chunks)
            throws IOException, InterruptedException {
        RunCursor.Caches caches = reader.createCaches();
        for (ChunkRange range : chunks) {
            for (int start = range.getStart(); start < range.getEnd(); ) {
                long firstPosition = space.getFirstPosition(start);
                BackupReader.RunSpan span = reader.findRuns(firstPosition, space.getLastPosition(range.getEnd() - 1));
                int end = space.getChunk(span.lastPosition()) + 1;
                Output output = span.incremental() ? changes : allRows;
                output.addChunks(start, end);
                output.addRows(new MergeCursor(caches, span.runs(), firstPosition, span.lastPosition()));
                start = end;
            }
        }
        BackupLayer.Builder result = BackupLayer.newBuilder();
        for (Output output : List.of(allRows, changes)) {
            if (!output.chunks.isEmpty()) {
                result.addParts(output.finishPart());
            }
        }
        return result.build();
    }

    private final class Output {
        private final String directory;
        private final BackupPart.Builder part;
        private final List<ChunkRange> chunks = new ArrayList<>();
        private final RunWriter rows;
        private final RunWriter deletes;

        Output(String directory, boolean incremental) {
            this.directory = directory;
            part = BackupPart.newBuilder().setIncremental(incremental);
            rows = createRunWriter();
            deletes = createRunWriter();
        }

        void addChunks(int start, int end) {
            boolean extendsLast =
                    !chunks.isEmpty() && chunks.get(chunks.size() - 1).getEnd() == start;
            chunks.add(ChunkSpace.createRange(
                    extendsLast ? chunks.remove(chunks.size() - 1).getStart() : start, end));
        }

        void addRows(MergeCursor merge) throws IOException, InterruptedException {
            for (RunCursor head = merge.findHead(); head != null; head = merge.findHead()) {
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                } else if (!head.holdsDeletes() || part.getIncremental()) {
                    Row row = head.getRow();
                    (head.holdsDeletes() ? deletes : rows).addRow(head.getPosition(), row);
                    part.setRowCount(part.getRowCount() + 1)
                            .setByteCount(part.getByteCount()
                                    + row.getKey().size()
                                    + row.getValue().size());
                    counter.acceptRow(row.getKey(), row.getValue());
                }
                merge.advance();
            }
        }

        PartSummary.Builder finishPart() throws IOException {
            part.addRuns(rows.finishRun())
                    .addRuns(deletes.finishRun().toBuilder().setDeleteVersion(DELETE_VERSION));
            return PartWriter.writePartFile(repository, directory, part.build()).addAllChunks(chunks);
        }

        private RunWriter createRunWriter() {
            SlabPool slabs = new SlabPool();
            return new RunWriter(
                    () -> repository.createDataFile(directory, slabs, Runnable::run), MAX_FILE_BYTES, file -> {
                        repository.writeFile(file);
                        slabs.sealSlabs().run();
                    });
        }
    }
}
