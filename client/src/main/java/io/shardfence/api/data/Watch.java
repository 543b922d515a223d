package io.shardfence.api.data;

import com.google.protobuf.ByteString;

/** A key as of one moment, from {@link ShardfenceClient#watch}. It holds no resource, so it needs no release. */
public final class Watch {
    final ByteString key;
    final ByteString time;

    Watch(ByteString key, ByteString time) {
        this.key = key;
        this.time = time;
    }
}
