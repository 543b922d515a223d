package io.shardfence.api.data;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Limits;
import io.shardfence.routing.TagRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one {@code {tag}} in the order of their keys, for {@link ShardfenceClient#readRange}. It is immutable. */
public final class RangeQuery {
    private final TagRange range;
    private final @Nullable ByteString after;
    private final long maxRowCount;
    private final boolean returnsValues;

    private RangeQuery(TagRange range, @Nullable ByteString after, long maxRowCount, boolean returnsValues) {
        for (ByteString key : List.of(range.from(), range.to(), after == null ? range.to() : after)) {
            if (!range.hasSameTag(key) || key.size() > Limits.MAX_KEY_BYTES) {
                throw new IllegalArgumentException(
                        "the keys of a range must have the same {tag}, and at most " + Limits.MAX_KEY_BYTES + " bytes");
            }
        }
        if (maxRowCount < 1) {
            throw new IllegalArgumentException("maxRowCount must be positive, but is " + maxRowCount);
        }
        this.range = range;
        this.after = after;
        this.maxRowCount = maxRowCount;
        this.returnsValues = returnsValues;
    }

    /** Selects the keys from {@code from}, inclusive, to {@code to}, exclusive. */
    public static RangeQuery between(byte[] from, byte[] to) {
        return new RangeQuery(
                new TagRange(ByteString.copyFrom(from), ByteString.copyFrom(to), false), null, Long.MAX_VALUE, false);
    }

    /** Begins after {@code key} in the query's direction. Pass the last key of a result to read on. */
    public RangeQuery after(byte[] key) {
        return new RangeQuery(range, ByteString.copyFrom(key), maxRowCount, returnsValues);
    }

    public RangeQuery limit(long newMaxRowCount) {
        return new RangeQuery(range, after, newMaxRowCount, returnsValues);
    }

    public RangeQuery reversed() {
        return new RangeQuery(
                new TagRange(range.from(), range.to(), !range.reverse()), after, maxRowCount, returnsValues);
    }

    public RangeQuery withValues() {
        return new RangeQuery(range, after, maxRowCount, true);
    }

    TagRange.Pager createPager() {
        return range.createPager(after, maxRowCount, returnsValues);
    }
}
