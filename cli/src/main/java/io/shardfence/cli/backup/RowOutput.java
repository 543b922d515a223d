package io.shardfence.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.ChangeConsumer;
import io.shardfence.api.backup.ChangeCounter;
import io.shardfence.cli.hold.SignalGuard;
import io.shardfence.config.DurableFiles;
import io.shardfence.httpapi.RowLineWriter;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Set;
import org.apache.commons.io.function.Uncheck;

/** Writes the rows of an export as JSON Lines. */
final class RowOutput {
    private static final int BUFFER_BYTES = 256 << 10;

    interface ChangeSource {
        void readChanges(ChangeConsumer consumer) throws IOException, InterruptedException;
    }

    private RowOutput() {}

    /** {@code output} changes only if {@code source} throws nothing. */
    static ChangeCounter replaceFile(ChangeSource source, Path output) throws IOException, InterruptedException {
        Path target = DurableFiles.resolveReplaceableFile(output);
        Path directory = Objects.requireNonNull(target.getParent());
        DurableFiles.createDirectories(directory);
        ChangeCounter counter;
        try (SignalGuard unused = new SignalGuard()) {
            Path partialFile = Files.createTempFile(directory, ".", ".partial");
            try (FileChannel channel = FileChannel.open(partialFile, StandardOpenOption.WRITE)) {
                counter =
                        writeLines(source, new BufferedOutputStream(Files.newOutputStream(partialFile), BUFFER_BYTES));
                if (Files.exists(target)) {
                    DurableFiles.copyOwnerAndMode(target, partialFile, Set.of());
                }
                channel.force(true);
                Files.move(partialFile, target, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(partialFile);
            }
        }
        DurableFiles.syncDirectory(directory);
        return counter;
    }

    /** Throws as soon as {@code writer} has failed, so that a closed pipe ends the export. */
    static ChangeCounter printRows(ChangeSource source, PrintWriter writer) throws IOException, InterruptedException {
        return writeLines(source, new LinePrinter(writer));
    }

    /** Closes {@code stream}. */
    private static ChangeCounter writeLines(ChangeSource source, OutputStream stream)
            throws IOException, InterruptedException {
        ChangeCounter counter = new ChangeCounter();
        try (RowLineWriter writer = new RowLineWriter(stream)) {
            source.readChanges(new ChangeConsumer() {
                @Override
                public void acceptRow(ByteString key, ByteString value) {
                    counter.acceptRow(key, value);
                    Uncheck.run(() -> writer.acceptRow(key, value));
                }

                @Override
                public void acceptDelete(ByteString key) {
                    counter.acceptDelete(key);
                    Uncheck.run(() -> writer.acceptDelete(key));
                }
            });
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return counter;
    }

    /** Passes on whole lines, so that it splits no UTF-8 sequence. */
    private static final class LinePrinter extends OutputStream {
        private final PrintWriter writer;
        private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();

        LinePrinter(PrintWriter writer) {
            this.writer = writer;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            int lineEnd = offset + length;
            while (lineEnd > offset && bytes[lineEnd - 1] != '\n') {
                lineEnd--;
            }
            buffer.write(bytes, offset, lineEnd - offset);
            if (lineEnd > offset) {
                writer.write(buffer.toString(UTF_8));
                buffer.reset();
                if (writer.checkError()) {
                    throw new IOException("cannot write to standard output");
                }
            }
            buffer.write(bytes, lineEnd, offset + length - lineEnd);
        }
    }
}
