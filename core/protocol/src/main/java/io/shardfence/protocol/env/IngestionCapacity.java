package io.shardfence.protocol.env;

/** How many table files a state store can take now without delaying users' writes later. It is advice: an ingestion always works. */
public enum IngestionCapacity {
    UNLIMITED,

    /** Each file costs a rewrite, so each replica should take one at a time. */
    ONE_FILE,

    NONE
}
