package io.shardfence.coordinator.query;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.shardfence.coordinator.context.QueryTask;
import io.shardfence.protocol.wire.AdminReply;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Builds one page of a stored list from short parts. A part is a reply whose field {@code next} is a cursor. */
final class PageBuilder implements QueryTask {
    /** A reply is encoded and decoded in one piece, so a page of large records ends before its limit. */
    private static final int MAX_PAGE_BYTES = 2 << 20;

    private final BiFunction<String, Integer, AdminReply.Builder> partReader;
    private final int partSize;
    private final AdminReply.Builder page = AdminReply.newBuilder();
    private String cursor;
    private int remainingCount;
    private int byteCount;

    /** {@code partReader} takes a cursor and a limit. */
    PageBuilder(String cursor, int pageSize, int partSize, BiFunction<String, Integer, AdminReply.Builder> partReader) {
        this.cursor = cursor;
        this.partSize = partSize;
        this.partReader = partReader;
        remainingCount = pageSize;
    }

    @Override
    public AdminReply.@Nullable Builder runStep() {
        AdminReply reply =
                partReader.apply(cursor, Math.min(remainingCount, partSize)).build();
        if (reply.hasError()) {
            return reply.toBuilder();
        }
        FieldDescriptor kind =
                AdminReply.getDescriptor().findFieldByNumber(reply.getKindCase().getNumber());
        Message part = (Message) reply.getField(kind);
        FieldDescriptor next = part.getDescriptorForType().findFieldByName("next");
        page.getFieldBuilder(kind).clearField(next).mergeFrom(part);
        cursor = (String) part.getField(next);
        // A part of large records ends early.
        remainingCount -= part.getDescriptorForType().getFields().stream()
                .filter(FieldDescriptor::isRepeated)
                .mapToInt(part::getRepeatedFieldCount)
                .sum();
        byteCount += part.getSerializedSize();
        return part.hasField(next) && remainingCount > 0 && byteCount < MAX_PAGE_BYTES ? null : page;
    }
}
