package io.shardfence.bench;

import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where and how a workload runs.
 *
 * @param clusterFile an existing cluster, or null to start a local one
 * @param parentDirectory the directory in which a local cluster's temporary directory is created
 * @param logDirectory the directory to which a local cluster's logs are copied, or null
 * @param startAtMs the Unix time before which the first phase does not begin
 * @param samplerPort the port of {@code bench sample} on each server's host, or null
 * @param eventLog the file for the {@link EventLog}, or null
 * @param isEndRequested whether phases ignore the rest of their duration
 */
record RunOptions(
        @Nullable Path clusterFile,
        Path parentDirectory,
        @Nullable Integer basePort,
        @Nullable Path logDirectory,
        LoaderShare share,
        long startAtMs,
        @Nullable Integer samplerPort,
        @Nullable Path eventLog,
        BooleanSupplier isEndRequested) {}
