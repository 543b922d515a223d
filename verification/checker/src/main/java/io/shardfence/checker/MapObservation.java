package io.shardfence.checker;

import java.util.List;

/** All or part of the coordinator's chunk map at one version. */
public record MapObservation(long mapVersion, List<OwnedRange> ranges) {}
