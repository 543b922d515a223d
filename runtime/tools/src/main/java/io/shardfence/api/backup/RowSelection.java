package io.shardfence.api.backup;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Positions;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows that an export writes: those in some ranges of positions, and of them perhaps only some keys. */
public final class RowSelection {
    private final List<Range> ranges;
    private final ByteString prefix;
    private final @Nullable Set<ByteString> keys;

    /** Unsigned positions, both inclusive. */
    public record Range(long firstPosition, long lastPosition) {}

    private RowSelection(List<Range> ranges, ByteString prefix, @Nullable Set<ByteString> keys) {
        this.ranges = ranges;
        this.prefix = prefix;
        this.keys = keys;
    }

    public static RowSelection selectPositions(long firstPosition, long lastPosition) {
        return new RowSelection(List.of(new Range(firstPosition, lastPosition)), ByteString.EMPTY, null);
    }

    /** A prefix with a whole {@code {tag}} selects one position. The keys with any other prefix are at all positions. */
    public static RowSelection selectPrefix(ByteString prefix) {
        long position = Positions.hashKey(prefix);
        Range range = Positions.findTag(prefix).isEmpty() ? new Range(0, -1) : new Range(position, position);
        return new RowSelection(List.of(range), prefix, null);
    }

    public static RowSelection selectKeys(Collection<ByteString> keys) {
        List<Range> ranges = keys.stream()
                .map(Positions::hashKey)
                .distinct()
                .sorted(Long::compareUnsigned)
                .map(position -> new Range(position, position))
                .toList();
        return new RowSelection(ranges, ByteString.EMPTY, new LinkedHashSet<>(keys));
    }

    /** Returns ascending ranges that do not overlap. */
    public List<Range> listRanges() {
        return ranges;
    }

    /** {@code key} must be in one of the ranges. */
    public boolean containsKey(ByteString key) {
        return keys != null ? keys.contains(key) : key.startsWith(prefix);
    }

    /** Returns the keys, each once and in their given order, if they were given one by one. */
    public Optional<List<ByteString>> findKeys() {
        return Optional.ofNullable(keys).map(List::copyOf);
    }
}
