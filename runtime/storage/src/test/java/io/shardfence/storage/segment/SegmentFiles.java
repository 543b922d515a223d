package io.shardfence.storage.segment;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Edits the files of a closed log. */
public final class SegmentFiles {
    private SegmentFiles() {}

    /** Removes the slots of every segment, and writes the end of the last commit into the sync marker. */
    public static void convertToRelease062(Path directory) throws IOException {
        List<Segment> segments = LogRecovery.listSegments(directory);
        Segment newest = segments.get(segments.size() - 1);
        int endOffset = CommitSlot.decodeSlots(newest, ByteBuffer.wrap(Files.readAllBytes(newest.path)))
                .get(0)
                .slot()
                .endOffset();
        for (Segment segment : segments) {
            byte[] bytes = Files.readAllBytes(segment.path);
            Files.write(
                    segment.getPathWithoutSlots(), Arrays.copyOfRange(bytes, CommitSlot.HEADER_BYTES, bytes.length));
            Files.delete(segment.path);
        }
        writeMarkerOfRelease062(newest.getPathWithoutSlots(), endOffset);
    }

    public static void eraseSlots(Path segmentPath) throws IOException {
        Files.write(segmentPath, new byte[CommitSlot.HEADER_BYTES], StandardOpenOption.WRITE);
    }

    static void writeMarkerOfRelease062(Path segmentPath, int endOffset) throws IOException {
        Segment segment = Segment.parsePath(segmentPath);
        ByteBuffer marker = ByteBuffer.allocate(2 * CommitSlot.PAGE_BYTES);
        putChecksum(marker.putLong(segment.getLocation(endOffset)).putLong(0)).putLong(segment.salt);
        marker.put(
                marker.position(),
                Files.readAllBytes(segmentPath),
                CommitSlot.getPageOffset(endOffset),
                endOffset % CommitSlot.PAGE_BYTES);
        putChecksum(marker.position(marker.position() + CommitSlot.PAGE_BYTES));
        try (DirectoryStream<Path> markers = Files.newDirectoryStream(segmentPath.getParent(), "*.synced")) {
            Files.write(markers.iterator().next(), marker.array());
        }
    }

    /** Returns the index of the slot that the last commit wrote together with its records, or -1 if it has no slot. */
    static int findSlotWrittenBeforeSync(Path segmentPath, byte[] bytes) {
        return CommitSlot.decodeSlots(Segment.parsePath(segmentPath), ByteBuffer.wrap(bytes)).stream()
                .filter(stored -> stored.slot().syncedOffset() < stored.slot().endOffset())
                .mapToInt(CommitSlot.Stored::index)
                .findFirst()
                .orElse(-1);
    }

    /** Turns {@code bytes}, the file after a commit, into what that commit had written when its sync began. */
    static void revertSlotWrittenAfterSync(Path segmentPath, byte[] bytes, byte[] oldBytes) {
        byte[] oldHeader = Arrays.copyOf(oldBytes, CommitSlot.HEADER_BYTES);
        int writtenIndex = findSlotWrittenBeforeSync(segmentPath, bytes);
        for (int index = 0; index < CommitSlot.SLOT_COUNT; index++) {
            if (index != writtenIndex) {
                int offset = index * CommitSlot.SLOT_BYTES;
                System.arraycopy(oldHeader, offset, bytes, offset, CommitSlot.SLOT_BYTES);
            }
        }
    }

    private static ByteBuffer putChecksum(ByteBuffer marker) {
        CRC32C checksum = new CRC32C();
        checksum.update(marker.slice(0, marker.position()));
        return marker.putInt((int) checksum.getValue());
    }
}
