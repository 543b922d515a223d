package io.shardfence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeTableFiles;
import io.shardfence.protocol.env.IncomingTable;
import io.shardfence.protocol.env.IncomingTable.Verdict;
import io.shardfence.protocol.env.ReadableTable;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.protocol.env.TableExport;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.wire.TableFile;
import java.util.concurrent.CompletableFuture;

/** Turns a store's export into a file that the same store may ingest. The calling thread acts as the transfer thread. */
public final class LocalTransfer {
    private LocalTransfer() {}

    /** Frees the export, and returns the id of the verified file. */
    public static long receiveExport(StateStore store, TableExport export) {
        TableFiles files = store.getTableFiles();
        if (files instanceof FakeTableFiles fakeFiles) {
            fakeFiles.receiveExport(export.table());
        } else {
            assertThat(copyExport(files, export.table())).isEqualTo(Verdict.INTACT);
        }
        files.deleteExport(export.table().getId());
        return export.table().getId();
    }

    public static Verdict copyExport(TableFiles files, TableFile table) {
        return copyExport(files, files, table);
    }

    public static Verdict copyExport(TableFiles sourceFiles, TableFiles files, TableFile table) {
        ReadableTable source = sourceFiles.findReadable(table.getId());
        IncomingTable file = files.create(table, true);
        for (long offset = 0; offset < table.getByteCount(); offset += files.getMaxPieceBytes()) {
            int byteCount = (int) Math.min(files.getMaxPieceBytes(), table.getByteCount() - offset);
            CompletableFuture<Void> appended = new CompletableFuture<>();
            source.read(offset, byteCount, piece -> file.append(piece, () -> appended.complete(null)));
            appended.join();
        }
        CompletableFuture<Verdict> verdict = new CompletableFuture<>();
        file.verify(verdict::complete);
        if (verdict.join() == Verdict.INTACT) {
            files.markVerified(file);
        }
        return verdict.join();
    }
}
