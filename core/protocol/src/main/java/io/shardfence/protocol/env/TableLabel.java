package io.shardfence.protocol.env;

/** Names the owner of a table file that outlives the process. {@link TableFiles} only stores it. */
public record TableLabel(int group, long copyId, long logIndex) {}
