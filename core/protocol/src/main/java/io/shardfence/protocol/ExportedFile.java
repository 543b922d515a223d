package io.shardfence.protocol;

import io.shardfence.protocol.wire.TableFile;
import org.jspecify.annotations.Nullable;

/** A table file that a donor has just written, and that may have been damaged at any moment since its rows were read. */
public interface ExportedFile {
    /** Reads all bytes, and returns their size and checksum. */
    TableFile describeFile();

    /** Decodes the whole file. Returns null if it is malformed. */
    @Nullable
    RowDigest digestRows();

    /**
     * Returns the description that proves to a recipient that its copy holds exactly the rows of {@code expectedRows}, or
     * null if the file does not. The checksum is taken first: earlier damage then fails the comparison of the rows, and
     * later damage fails the recipients' comparison of the checksum. See journal/decisions/end-to-end-integrity.md.
     */
    default @Nullable TableFile verifyRows(RowDigest expectedRows) {
        TableFile table = describeFile();
        RowDigest actualRows = digestRows();
        return actualRows != null && actualRows.matches(expectedRows) ? table : null;
    }
}
