package io.shardfence.protocol;

/** The constants that both ends of a {@code RoutePageQuery} use. */
public final class RoutePages {
    /** Of {@code RoutePageQuery.chunks}. A page is built within one turn, so it must not delay a stop for long. */
    public static final int MAX_CHUNK_COUNT = 1 << 16;

    /** In {@code RoutePage.owners}: no chunk of the run has changed its owner since {@code after_map_version}. */
    public static final int UNCHANGED_OWNER = -1;

    private RoutePages() {}
}
