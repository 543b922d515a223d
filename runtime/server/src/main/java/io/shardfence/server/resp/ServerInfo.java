package io.shardfence.server.resp;

import io.shardfence.routing.QueryResult;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** INFO and DBSIZE. The row count is that of the cluster, and all other figures are those of this router. */
final class ServerInfo {
    /** Clients send INFO when they connect, so it asks the shards only this often, and waits for them only briefly. */
    private static final long ROW_COUNT_MAX_AGE_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long INFO_TIMEOUT_MS = 250;
    private static final Set<String> ALL_SECTIONS = Set.of("ALL", "DEFAULT", "EVERYTHING");
    private static final long UNKNOWN_ROW_COUNT = -1;

    private final Keyspace keyspace;
    private final RouterCounters counters;
    private final long startNs;
    private long rowCount = UNKNOWN_ROW_COUNT;
    private long refreshNs;
    /** Completes once the latest refresh of {@link #rowCount} has ended. */
    private CompletableFuture<?> refresh = CompletableFuture.completedFuture(null);

    ServerInfo(Keyspace keyspace, RouterCounters counters, long startNs) {
        this.keyspace = keyspace;
        this.counters = counters;
        this.startNs = startNs;
        this.refreshNs = startNs - ROW_COUNT_MAX_AGE_NS;
    }

    void recordCommand() {
        counters.commandCount.increment();
    }

    Execution createDbsize() {
        return new QueryExecution() {
            @Override
            @Nullable
            Reply advanceQuery(OperationWindow window, @Nullable QueryResult result) {
                if (result == null) {
                    keyspace.estimateRowCount(Keyspace.TIMEOUT_MS, beginFetch(window));
                    return null;
                }
                recordRowCount(result);
                return result.isOk() ? Reply.createInteger(rowCount) : createFailureReply(result);
            }
        };
    }

    Execution parseInfo(Request.Command command) {
        Set<String> names = IntStream.range(1, command.getArgumentCount())
                .mapToObj(command::getKeyword)
                .collect(Collectors.toSet());
        Predicate<String> isSelected = section -> names.isEmpty()
                || !Collections.disjoint(names, ALL_SECTIONS)
                || names.contains(section.toUpperCase(Locale.ROOT));
        Set<String> sections =
                listSections().keySet().stream().filter(isSelected).collect(Collectors.toSet());
        return (window, onReply) -> {
            CompletableFuture<?> ready =
                    sections.contains("Keyspace") ? refreshRowCount() : CompletableFuture.completedFuture(null);
            var unused = ready.thenRun(() -> onReply.accept(formatSections(sections)));
            return true;
        };
    }

    private CompletableFuture<?> refreshRowCount() {
        if (refresh.isDone() && System.nanoTime() - refreshNs >= ROW_COUNT_MAX_AGE_NS) {
            refreshNs = System.nanoTime();
            CompletableFuture<QueryResult> started = new CompletableFuture<>();
            refresh = started.thenAccept(this::recordRowCount);
            keyspace.estimateRowCount(INFO_TIMEOUT_MS, started::complete);
        }
        return refresh;
    }

    private void recordRowCount(QueryResult result) {
        rowCount = result.isOk() ? result.reply().getRowCount() : rowCount;
    }

    private Reply formatSections(Set<String> selectedSections) {
        return Reply.createBulk(listSections().entrySet().stream()
                .filter(section -> selectedSections.contains(section.getKey()))
                .map(section -> "# " + section.getKey() + "\r\n"
                        + section.getValue().stream().map(line -> line + "\r\n").collect(Collectors.joining()))
                .collect(Collectors.joining("\r\n")));
    }

    private Map<String, List<String>> listSections() {
        Runtime runtime = Runtime.getRuntime();
        Map<String, List<String>> sections = new LinkedHashMap<>();
        sections.put(
                "Server",
                List.of(
                        "redis_version:" + Handshake.REDIS_VERSION,
                        "server_name:shardfence",
                        "redis_mode:standalone",
                        "process_id:" + ProcessHandle.current().pid(),
                        "uptime_in_seconds:" + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs)));
        sections.put("Clients", List.of("connected_clients:" + counters.connectedCount.get(), "blocked_clients:0"));
        sections.put(
                "Memory",
                List.of(
                        "used_memory:" + (runtime.totalMemory() - runtime.freeMemory()),
                        "maxmemory:0",
                        "maxmemory_policy:noeviction"));
        sections.put("Persistence", List.of("loading:0", "rdb_bgsave_in_progress:0", "aof_rewrite_in_progress:0"));
        sections.put(
                "Stats",
                List.of(
                        "total_connections_received:" + counters.acceptedCount.get(),
                        "total_commands_processed:" + counters.commandCount.sum(),
                        "expired_keys:0",
                        "evicted_keys:0"));
        sections.put("Replication", List.of("role:master", "connected_slaves:0"));
        sections.put("Cluster", List.of("cluster_enabled:0"));
        sections.put("Keyspace", rowCount > 0 ? List.of("db0:keys=" + rowCount + ",expires=0,avg_ttl=0") : List.of());
        return sections;
    }
}
