package io.shardfence.coordinator.state;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.PlacementRule;
import it.unimi.dsi.fastutil.ints.AbstractIntList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shards of a placement rule, as an immutable ascending list. A thousand rules may each name 16,384 shards, so a search, a hash
 * or an encoding must not visit them all each time.
 */
final class ShardSet extends AbstractIntList {
    private final int[] shards;
    private final int hash;
    private @Nullable ByteString encoded;

    private ShardSet(int[] shards) {
        this.shards = shards;
        hash = Arrays.hashCode(shards);
    }

    static ShardSet copyOf(List<Integer> shards) {
        return new ShardSet(shards.stream().mapToInt(Integer::intValue).sorted().toArray());
    }

    ShardSet omitShard(int shard) {
        int index = Arrays.binarySearch(shards, shard);
        if (index < 0) {
            return this;
        }
        int[] remaining = Arrays.copyOf(shards, shards.length - 1);
        System.arraycopy(shards, index + 1, remaining, index, remaining.length - index);
        return new ShardSet(remaining);
    }

    /** Returns an encoded {@link PlacementRule} that has only these shards. */
    ByteString encodeAsRule() {
        if (encoded == null) {
            PlacementRule.Builder rule = PlacementRule.newBuilder();
            Arrays.stream(shards).forEach(rule::addShards);
            encoded = rule.build().toByteString();
        }
        return encoded;
    }

    @Override
    public int getInt(int index) {
        return shards[index];
    }

    @Override
    public int size() {
        return shards.length;
    }

    @Override
    public boolean contains(int shard) {
        return Arrays.binarySearch(shards, shard) >= 0;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ShardSet set
                ? this == set || (hash == set.hash && Arrays.equals(shards, set.shards))
                : super.equals(other);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
