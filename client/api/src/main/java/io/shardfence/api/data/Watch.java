package io.shardfence.api.data;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.KeyWatch;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Some keys of one {@code {tag}} as of one moment, from {@link ShardfenceClient#watch}. It holds no resource, so it needs no release. */
public final class Watch {
    final List<KeyWatch> keys;
    /** Whether a write with this watch is pending or may have been applied. A shard sees that only if the write has a watched key. */
    final AtomicBoolean isConsumed = new AtomicBoolean();

    Watch(List<KeyWatch> keys) {
        this.keys = keys;
    }

    ByteString getFirstKey() {
        return keys.get(0).getKey();
    }
}
