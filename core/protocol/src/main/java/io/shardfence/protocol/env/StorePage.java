package io.shardfence.protocol.env;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of {@link StoreSnapshot#readPage}. {@code nextKey} is the first row left out, or null if none is. */
@SuppressWarnings("ArrayRecordComponent")
public record StorePage(List<byte[]> keys, List<byte[]> values, byte @Nullable [] nextKey) {}
