package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.TableFile;

/** A table file that data directory 3 kept for the log of {@code group}. Only an entry after {@code logIndex} can name it. */
public record InheritedTable(TableFile table, int group, long copyId, long logIndex) {}
