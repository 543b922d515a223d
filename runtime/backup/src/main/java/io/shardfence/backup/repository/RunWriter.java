package io.shardfence.backup.repository;

import io.shardfence.protocol.wire.BackupRun;
import io.shardfence.protocol.wire.Row;
import java.io.IOException;
import java.util.function.Supplier;

/** Writes the data files of one run, one after the other and on the caller's thread. */
public final class RunWriter {
    private final Supplier<DataFile> fileFactory;
    private final int maxFileBytes;
    private final FileSink sink;
    private final BackupRun.Builder run = BackupRun.newBuilder();
    private DataFile file;

    interface FileSink {
        void writeFile(FileBuffer file) throws IOException;
    }

    RunWriter(Supplier<DataFile> fileFactory, int maxFileBytes, FileSink sink) {
        this.fileFactory = fileFactory;
        this.maxFileBytes = maxFileBytes;
        this.sink = sink;
        file = fileFactory.get();
    }

    /** The rows must come in row order. {@code position} is that of the key. */
    public void addRow(long position, Row row) throws IOException {
        file.addRow(position, row);
        if (file.getByteCount() >= maxFileBytes) {
            finishFile();
        }
    }

    public BackupRun finishRun() throws IOException {
        finishFile();
        return run.build();
    }

    private void finishFile() throws IOException {
        if (!file.isEmpty()) {
            run.addFiles(file.finishFile());
            sink.writeFile(file.getBuffer());
            file = fileFactory.get();
        }
    }
}
