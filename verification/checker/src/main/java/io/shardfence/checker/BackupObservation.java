package io.shardfence.checker;

import java.util.Map;

/** A backup that claims to be one instant between its two times. {@code rows} maps its keys to their value ids. */
public record BackupObservation(long invokeNs, long completeNs, Map<Integer, Long> rows) {}
