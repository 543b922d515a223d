package io.shardfence.checker;

import java.util.List;

/** The ids of the moves that the coordinator reported as in flight. */
record MovesObservation(long timeNs, List<Long> moveIds) {}
