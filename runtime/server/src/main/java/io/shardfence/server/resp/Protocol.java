package io.shardfence.server.resp;

/** A connection speaks RESP2 until it sends {@code HELLO 3}, which some stock clients do with no fallback. */
enum Protocol {
    RESP2,
    RESP3
}
