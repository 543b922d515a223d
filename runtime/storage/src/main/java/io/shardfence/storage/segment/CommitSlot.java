package io.shardfence.storage.segment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One of the two slots at the start of a segment file. It describes a commit.
 *
 * <p>A commit rewrites the page in which its predecessor ended, so a power failure can destroy that page. It therefore
 * writes the slot that its predecessor did not, and the other slot keeps a copy of the page. That lets one sync cover both
 * the records and the slot. verification/model/src/main/promela/slots.pml is the model.
 *
 * @param syncedOffset the records below this offset were durable before the slot was written
 * @param endOffset the end of the commit's records
 * @param lastPage the bytes of the page of {@code endOffset} that precede that offset
 */
record CommitSlot(int syncedOffset, int endOffset, ByteBuffer lastPage) {
    static final int PAGE_BYTES = 4 << 10;
    /** Whole pages, so that a write need not read the old ones. */
    static final int SLOT_BYTES = 2 * PAGE_BYTES;

    static final int SLOT_COUNT = 2;
    static final int HEADER_BYTES = SLOT_COUNT * SLOT_BYTES;

    private static final int SALT_OFFSET = Integer.BYTES;
    private static final int SYNCED_FIELD_OFFSET = SALT_OFFSET + Long.BYTES;
    private static final int END_FIELD_OFFSET = SYNCED_FIELD_OFFSET + Integer.BYTES;
    private static final int PAGE_COPY_OFFSET = END_FIELD_OFFSET + Integer.BYTES;

    private static final byte[] ZEROS = new byte[SLOT_BYTES];

    /** A valid slot and its index in the file. */
    record Stored(int index, CommitSlot slot) {}

    /** Returns the slot of a commit that is known to be durable. It ends at the limit of {@code records}. */
    static CommitSlot createSynced(ByteBuffer records) {
        int endOffset = records.limit();
        return new CommitSlot(endOffset, endOffset, records.slice(getPageOffset(endOffset), endOffset % PAGE_BYTES));
    }

    static int getPageOffset(int offset) {
        return offset - offset % PAGE_BYTES;
    }

    /** Returns the valid slots in {@code file}, the contents of {@code segment}, by descending end offset and synced offset. */
    static List<Stored> decodeSlots(Segment segment, ByteBuffer file) {
        List<Stored> slots = new ArrayList<>();
        for (int index = 0; index < Math.min(segment.recordsOffset, file.limit()) / SLOT_BYTES; index++) {
            ByteBuffer bytes = file.slice(index * SLOT_BYTES, SLOT_BYTES);
            int endOffset = bytes.getInt(END_FIELD_OFFSET);
            if (bytes.getLong(SALT_OFFSET) == segment.salt
                    && endOffset >= 0
                    && bytes.getInt(0) == computeChecksum(bytes, endOffset)) {
                ByteBuffer lastPage = bytes.slice(PAGE_COPY_OFFSET, endOffset % PAGE_BYTES);
                slots.add(new Stored(index, new CommitSlot(bytes.getInt(SYNCED_FIELD_OFFSET), endOffset, lastPage)));
            }
        }
        slots.sort(Comparator.comparing(
                        Stored::slot,
                        Comparator.comparingInt(CommitSlot::endOffset).thenComparingInt(CommitSlot::syncedOffset))
                .reversed());
        return slots;
    }

    /** Returns {@code output}, whose capacity is SLOT_BYTES, ready to be written. */
    ByteBuffer encode(ByteBuffer output, long salt) {
        // The zeros overwrite an earlier copy, which could otherwise outlast the erasure of its entries.
        output.clear()
                .put(0, ZEROS)
                .putLong(SALT_OFFSET, salt)
                .putInt(SYNCED_FIELD_OFFSET, syncedOffset)
                .putInt(END_FIELD_OFFSET, endOffset)
                .put(PAGE_COPY_OFFSET, lastPage, 0, lastPage.limit());
        return output.putInt(0, computeChecksum(output, endOffset));
    }

    /** Writes the copied page into {@code records}, unless they end before it does. Returns whether that changed them. */
    boolean restorePage(ByteBuffer records) {
        if (endOffset > records.limit()) {
            return false;
        }
        ByteBuffer page = records.slice(getPageOffset(endOffset), lastPage.limit());
        boolean differs = !page.equals(lastPage);
        page.put(0, lastPage, 0, lastPage.limit());
        return differs;
    }

    private static int computeChecksum(ByteBuffer slot, int endOffset) {
        CRC32C checksum = new CRC32C();
        checksum.update(slot.slice(SALT_OFFSET, PAGE_COPY_OFFSET - SALT_OFFSET + endOffset % PAGE_BYTES));
        return (int) checksum.getValue();
    }
}
