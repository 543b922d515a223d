package io.shardfence.api.data;

import static io.shardfence.api.admin.Timeouts.clampTimeout;

import com.google.protobuf.ByteString;
import io.shardfence.api.data.RequestTracker.Failure;
import io.shardfence.client.DataResult;
import io.shardfence.client.DataResult.Status;
import io.shardfence.config.ClusterFile;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.Transactions;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.AppliedEntry;
import io.shardfence.protocol.wire.BackupQuery;
import io.shardfence.protocol.wire.CheckEntries;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.RowCursor;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.protocol.wire.ServeFiles;
import io.shardfence.protocol.wire.ShardEntryId;
import io.shardfence.protocol.wire.ShardQueryReply;
import io.shardfence.protocol.wire.Step;
import io.shardfence.protocol.wire.TakeCut;
import io.shardfence.protocol.wire.Topology;
import io.shardfence.protocol.wire.Transaction;
import io.shardfence.routing.ClusterClient;
import io.shardfence.routing.ClusterCut;
import io.shardfence.routing.KeyQueues.Sharing;
import io.shardfence.routing.ObservedEntries;
import io.shardfence.routing.QueryResult;
import io.shardfence.routing.SnapshotSink;
import io.shardfence.routing.TagRange;
import io.shardfence.routing.TagTransaction;
import io.shardfence.transport.EventLoopRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes rows, sending each operation straight to the leader of its shard. Share one instance between all
 * threads: concurrent operations are batched.
 *
 * <p>Operations on one key are linearizable, and are retried through moves and failovers without ever applying a write
 * twice. The writes of one key take effect in the order of the calls, except consecutive increments and calls of {@link #execute}. A failure completes the future
 * with a {@link ShardfenceException}. Cancelling or completing a write's own future, as {@code orTimeout} does, abandons the
 * write: it may still take effect, but not after a later write of its key.
 *
 * <p>Futures complete on the client's only I/O thread, so a dependent stage that blocks must use an {@code Async}
 * method.
 */
public final class ShardfenceClient implements AutoCloseable {
    public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    private final RequestTracker tracker = new RequestTracker();
    private final EventLoopRuntime runtime;
    private final ClusterClient client;
    private final ClusterFile file;
    private final OrderedWrites writes;

    /** Confined to the I/O thread. */
    private final ObservedEntries observedEntries = new ObservedEntries();

    private volatile @Nullable String password;
    private final long timeoutMs;
    /** Confined to the I/O thread. */
    private CompletableFuture<Void> pendingReload = CompletableFuture.completedFuture(null);

    private ShardfenceClient(ClusterFile file, long timeoutMs, long restoreToken, @Nullable String password) {
        this.password = password;
        this.file = file;
        this.timeoutMs = timeoutMs;
        // The first topology with a map entry would load them on the event loop, and stall every request for over 100
        // ms.
        var unused = Topology.getDescriptor();
        runtime = EventLoopRuntime.createClient(
                file, password, cause -> tracker.failRequests(Status.UNAVAILABLE, "the client failed: " + cause));
        client = runtime.callOnEventLoop(
                () -> new ClusterClient(runtime.getEnvironment(), file.toSpec().getTopology(), restoreToken));
        writes = new OrderedWrites(runtime.getEnvironment().scheduler(), client::executeUnlessCancelled);
        runtime.execute(() -> client.setUnchangedRefreshListener(this::reloadContactNodes));
        runtime.execute(
                () -> client.setHistoryChangeListener(reason -> tracker.failRequests(Status.HISTORY_CHANGED, reason)));
        runtime.addEndpoint(client);
    }

    /** Reads the cluster file. Connections open on first use. */
    public static ShardfenceClient connect(Path clusterFile) {
        return connect(ClusterFile.load(clusterFile), DEFAULT_TIMEOUT);
    }

    /** {@code timeout} bounds each request, retries included. */
    public static ShardfenceClient connect(ClusterFile file, Duration timeout) {
        return createClient(file, timeout, null);
    }

    /** Logs in with a user's {@code password}. The credentials directory then needs only {@code ca.crt}. */
    public static ShardfenceClient connect(ClusterFile file, Duration timeout, String password) {
        return createClient(file, timeout, file.checkPassword(password));
    }

    /** Call it within the grace of a rotation. When that ends, the nodes close the earlier connections, and no operation fails. */
    public void setPassword(String newPassword) {
        String checked = file.checkPassword(newPassword);
        runtime.setPassword(checked);
        password = checked;
    }

    private static ShardfenceClient createClient(ClusterFile file, Duration timeout, @Nullable String password) {
        if (clampTimeout(timeout).toMillis() < 1) {
            throw new IllegalArgumentException("timeout must be at least 1 ms, but is " + timeout);
        }
        return new ShardfenceClient(file, clampTimeout(timeout).toMillis(), 0, password);
    }

    /** Opens another client, which the shards serve only during the restore whose token is {@code restoreToken}. */
    public ShardfenceClient connectForRestore(long restoreToken) {
        return new ShardfenceClient(file, timeoutMs, restoreToken, password);
    }

    /** Returns the id of the history that has answered this client, or 0 before its first answer. It never changes afterwards. */
    public long getHistoryId() {
        return client.getHistoryId();
    }

    public CompletableFuture<Optional<byte[]>> get(byte[] key) {
        return execute(OperationKind.OPERATION_KIND_GET, ByteString.copyFrom(key), ByteString.EMPTY)
                .thenApply(ShardfenceClient::decodeValue);
    }

    public CompletableFuture<Boolean> exists(byte[] key) {
        return execute(OperationKind.OPERATION_KIND_EXISTS, ByteString.copyFrom(key), ByteString.EMPTY)
                .thenApply(ShardfenceClient::requireDefinite);
    }

    /** Completes once the write is on disk at a quorum of its shard. */
    public CompletableFuture<Void> set(byte[] key, byte[] value) {
        return writeInOrder(
                OperationKind.OPERATION_KIND_SET,
                Sharing.SETS,
                List.of(ByteString.copyFrom(key)),
                ByteString.copyFrom(value),
                false,
                pending -> pending.thenAccept(ShardfenceClient::requireDefinite));
    }

    /** Completes with whether the row was written. */
    public CompletableFuture<Boolean> setIfAbsent(byte[] key, byte[] value) {
        return writeForMatch(OperationKind.OPERATION_KIND_SET_IF_ABSENT, key, ByteString.copyFrom(value));
    }

    /** Completes with whether the row was written. */
    public CompletableFuture<Boolean> setIfPresent(byte[] key, byte[] value) {
        return writeForMatch(OperationKind.OPERATION_KIND_SET_IF_PRESENT, key, ByteString.copyFrom(value));
    }

    /** Completes with whether the row existed. */
    public CompletableFuture<Boolean> delete(byte[] key) {
        return writeForMatch(OperationKind.OPERATION_KIND_DELETE, key, ByteString.EMPTY);
    }

    /** As {@link #set}, and completes with the value that it replaced. */
    public CompletableFuture<Optional<byte[]>> getAndSet(byte[] key, byte[] value) {
        return writeForValue(OperationKind.OPERATION_KIND_SET, key, value);
    }

    /** Completes with the existing value, or with nothing if the row was written. A repeated call gets back its own value. */
    public CompletableFuture<Optional<byte[]>> getAndSetIfAbsent(byte[] key, byte[] value) {
        return writeForValue(OperationKind.OPERATION_KIND_SET_IF_ABSENT, key, value);
    }

    /** As {@link #getAndSet}, but writes nothing if the row does not exist. */
    public CompletableFuture<Optional<byte[]>> getAndSetIfPresent(byte[] key, byte[] value) {
        return writeForValue(OperationKind.OPERATION_KIND_SET_IF_PRESENT, key, value);
    }

    /** Completes with the value that it deleted. */
    public CompletableFuture<Optional<byte[]>> getAndDelete(byte[] key) {
        return writeForValue(OperationKind.OPERATION_KIND_DELETE, key, new byte[0]);
    }

    /** Completes with whether the row had {@code expectedValue}, and so was written. */
    public CompletableFuture<Boolean> setIfEqual(byte[] key, byte[] expectedValue, byte[] value) {
        return write(new WriteBatch().setIfEqual(key, expectedValue, value));
    }

    /** Completes with whether the row had {@code expectedValue}, and so was deleted. */
    public CompletableFuture<Boolean> deleteIfEqual(byte[] key, byte[] expectedValue) {
        return write(new WriteBatch().deleteIfEqual(key, expectedValue));
    }

    /** Adds to the row's decimal value, or to 0, and completes with the sum. Another value, or an overflow, is INVALID. Consecutive pending increments of a key run concurrently, in any order. */
    public CompletableFuture<Long> increment(byte[] key, long increment) {
        return runStep(Steps.createIncrement(ByteString.copyFrom(key), increment), result -> {
            requireDefinite(result);
            return Long.parseLong(result.value().toStringUtf8());
        });
    }

    /** Completes with whether all conditions of {@code batch} held, so that it was applied. Keys with different tags are INVALID. */
    public CompletableFuture<Boolean> write(WriteBatch batch) {
        TagTransaction transaction = new TagTransaction(batch.listSteps());
        return transaction.steps().isEmpty()
                ? CompletableFuture.completedFuture(true)
                : writeBatch(transaction, () -> {});
    }

    /** Reads keys of one {@code {tag}} at one instant. Other keys, or more than 4 MiB of values, are INVALID. */
    public CompletableFuture<List<Optional<byte[]>>> getAll(List<byte[]> keys) {
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        TagTransaction read = new TagTransaction(keys.stream()
                .map(key -> Steps.createStep(OperationKind.OPERATION_KIND_GET, ByteString.copyFrom(key)))
                .toList());
        return execute(read.getKind(), read.getFirstKey(), read.encodeValue())
                .thenApply(result -> read.getStepResults(result).stream()
                        .map(ShardfenceClient::decodeValue)
                        .toList());
    }

    /** Completes with all rows that {@code query} selects. Their values are empty unless it asks for them. */
    public CompletableFuture<List<Row>> readRange(RangeQuery query) {
        CompletableFuture<List<Row>> result = new CompletableFuture<>();
        readRangePages(query.createPager(), new ArrayList<>(), result);
        return result;
    }

    /** Completes with an estimate of the number of rows in the cluster. */
    public CompletableFuture<Long> estimateRowCount() {
        return submitQuery(callback -> client.estimateRowCount(timeoutMs, callback))
                .thenApply(ShardQueryReply::getRowCount);
    }

    /** Begins a compare-and-set on keys of one {@code {tag}}. Read the rows after this future has completed, and then write with the watch. */
    public CompletableFuture<Watch> watch(byte[] key, byte[]... otherKeys) {
        List<ByteString> keys = Stream.concat(Stream.of(key), Arrays.stream(otherKeys))
                .map(ByteString::copyFrom)
                .toList();
        return execute(OperationKind.OPERATION_KIND_WATCH, keys.get(0), ByteString.EMPTY)
                .thenApply(result -> {
                    requireDefinite(result);
                    return new Watch(keys.stream()
                            .map(watchedKey -> TagTransaction.createWatch(watchedKey, result))
                            .toList());
                });
    }

    /** As {@link #write}, with the further condition of {@link #setIfUnchanged} for every watched key. */
    public CompletableFuture<Boolean> writeIfUnchanged(Watch watch, WriteBatch batch) {
        TagTransaction transaction = new TagTransaction(batch.listSteps(), watch.keys);
        if (transaction.steps().isEmpty()) {
            return writeBatch(transaction, () -> {});
        }
        return watch.isConsumed.getAndSet(true)
                ? CompletableFuture.completedFuture(false)
                : writeBatch(transaction, () -> watch.isConsumed.set(false));
    }

    /**
     * Writes the first watched key unless one may have been written since {@code watch}, and completes with whether it did. A failover or a move
     * also gives false. At most one write succeeds with each watch, whichever keys it writes: the result is false while an earlier
     * write with {@code watch} is pending, and once one has succeeded, was cancelled or has ended as UNKNOWN.
     */
    public CompletableFuture<Boolean> setIfUnchanged(Watch watch, byte[] value) {
        return writeIfUnchanged(watch, new WriteBatch().set(watch.getFirstKey().toByteArray(), value));
    }

    /** As {@link #setIfUnchanged}. It completes with true also if there was no row to delete. */
    public CompletableFuture<Boolean> deleteIfUnchanged(Watch watch) {
        return writeIfUnchanged(
                watch, new WriteBatch().delete(watch.getFirstKey().toByteArray()));
    }

    /** Reads a page of keys. A scan from {@link KeyPage#FIRST} returns each key that exists throughout exactly once. */
    public CompletableFuture<KeyPage> scanKeys(RowCursor from, int maxKeyCount) {
        Objects.requireNonNull(from, "from");
        if (maxKeyCount < 1) {
            throw new IllegalArgumentException("maxKeyCount must be positive, but is " + maxKeyCount);
        }
        return submitQuery(callback -> client.scanKeys(from, maxKeyCount, timeoutMs, callback))
                .thenApply(page -> new KeyPage(
                        page.getRowsList().stream().map(Row::getKey).toList(),
                        page.hasNext() ? Optional.of(page.getNext()) : Optional.empty()));
    }

    /** Runs any operation at once, without copying its bytes. The future never fails: a failure is a status of the result. */
    public CompletableFuture<DataResult> execute(OperationKind kind, ByteString key, ByteString value) {
        if (Objects.requireNonNull(kind, "kind") == OperationKind.UNRECOGNIZED) {
            throw new IllegalArgumentException("kind must not be " + kind);
        }
        if (kind == OperationKind.OPERATION_KIND_LOAD || kind == OperationKind.OPERATION_KIND_REPLACE) {
            return CompletableFuture.completedFuture(DataResult.createFailure(
                    Status.INVALID, kind + " exists only in the logs of release 0.6.2 and earlier"));
        }
        Transaction transaction =
                kind == OperationKind.OPERATION_KIND_TRANSACTION ? Transactions.parseTransaction(value) : null;
        String violation = transaction == null ? null : Transactions.findChecksumViolation(transaction);
        if (violation != null) {
            return CompletableFuture.completedFuture(DataResult.createFailure(Status.INVALID, violation));
        }
        return submitOperation(
                kind,
                key.size() + value.size(),
                Function.identity(),
                (isCancelled, callback) ->
                        client.executeUnlessCancelled(kind, key, value, 0, timeoutMs, isCancelled, callback));
    }

    /** Reads the chunk indexes that {@code shard} itself says it owns, ascending and merged. */
    public CompletableFuture<List<ChunkRange>> listChunks(int shard) {
        return readOwnership(shard).thenApply(ShardQueryReply::getChunksList);
    }

    /** As {@link #listChunks}, with the chunk count to which the indexes refer. A split doubles it. */
    public CompletableFuture<ShardQueryReply> readOwnership(int shard) {
        return submitQuery(callback -> client.listChunks(shard, timeoutMs, callback));
    }

    /** For {@code import}. Lets all later writes apply in ranges that have lost rows too, where a key may exist although it has no row. */
    public void markAsImporter() {
        runtime.execute(client::markAsImporter);
    }

    /** For long commands. Makes the client record the log entry behind the result of each later request. */
    public void observeEntries() {
        runtime.execute(() -> client.observeEntries(observedEntries));
    }

    /** Returns the last recorded entry of each leadership of each shard. See {@link #observeEntries}. */
    public List<AppliedEntry> listObservedEntries() {
        return runtime.callOnEventLoop(observedEntries::listEntries);
    }

    /** Completes with whether the log of {@code shard} contains the entries of {@code check}, read linearizably. */
    public CompletableFuture<Boolean> checkEntries(int shard, CheckEntries check) {
        Objects.requireNonNull(check, "check");
        return submitQuery(callback -> client.checkEntries(shard, check, timeoutMs, callback))
                .thenApply(reply -> !reply.getLacksEntry());
    }

    /** Reads one replica's own rows, which may be out of date. {@code topology} has the address of {@code node}. */
    public CompletableFuture<ShardQueryReply> salvageRows(Topology topology, int shard, int node, SalvageRows request) {
        Objects.requireNonNull(topology, "topology");
        Objects.requireNonNull(request, "request");
        return submitQuery(callback -> {
            client.setTopology(topology);
            client.salvageRows(shard, node, request, timeoutMs, callback);
        });
    }

    /** Sends an operator's request over the binary protocol. The future never fails: the reply is then retryable. */
    public CompletableFuture<AdminReply> sendAdminRequest(AdminRequest request, Duration timeout) {
        long callTimeoutMs = clampTimeout(timeout).toMillis();
        return tracker.submitRequest(
                runtime,
                request.getSerializedSize(),
                failure -> ClusterClient.createRetryableReply(request, failure.reason()),
                callback -> client.sendAdminRequest(request, callTimeoutMs, reply -> {
                    // The next request may need coordinators that the cluster file lacks.
                    if (reply.hasTopology()) {
                        client.setTopology(reply.getTopology());
                    }
                    callback.accept(reply);
                }));
    }

    /**
     * Streams a snapshot of {@code shard}, if an acknowledged stop is in effect. {@code sink} must neither block nor
     * throw, and may resume the stream from any thread.
     */
    public void streamSnapshot(int shard, SnapshotSink sink) {
        streamRows(sink, forwarding -> client.streamSnapshot(shard, timeoutMs, forwarding));
    }

    /** For backups. See {@link ClusterClient#streamCut}. */
    public void streamCut(int node, BackupQuery cutQuery, SnapshotSink.Header header, SnapshotSink sink) {
        Objects.requireNonNull(cutQuery, "cutQuery");
        Objects.requireNonNull(header, "header");
        streamRows(sink, forwarding -> client.streamCut(node, cutQuery, header, timeoutMs, forwarding));
    }

    /** For backups. See {@link ClusterClient#takeCut}. The future never fails, and {@code cancellation} completes it early. */
    public CompletableFuture<ClusterCut> takeCut(
            TakeCut request, List<ShardEntryId> baseCuts, int shardCount, CompletionStage<?> cancellation) {
        Objects.requireNonNull(request, "request");
        Objects.requireNonNull(baseCuts, "baseCuts");
        Objects.requireNonNull(cancellation, "cancellation");
        return tracker.submitRequest(
                runtime,
                0,
                failure -> new ClusterCut(Outcomes.createRetryable(failure.reason()), List.of(), false),
                callback -> {
                    var unused = cancellation.thenRunAsync(
                            client.takeCut(request, baseCuts, shardCount, timeoutMs, callback), runtime);
                });
    }

    /** For backups. See {@link ClusterClient#sendBackupQuery}. The future never fails. */
    public CompletableFuture<QueryResult> sendBackupQuery(int node, int shard, BackupQuery query, Duration timeout) {
        Objects.requireNonNull(query, "query");
        long callTimeoutMs = clampTimeout(timeout).toMillis();
        return tracker.submitRequest(
                runtime,
                0,
                ShardfenceClient::createFailedQuery,
                callback -> client.sendBackupQuery(node, shard, query, callTimeoutMs, callback));
    }

    /** For restores and imports. See {@link ClusterClient#serveFiles}. The future never fails. */
    public CompletableFuture<QueryResult> serveFiles(int node, ServeFiles answers, Duration timeout) {
        long callTimeoutMs = clampTimeout(timeout).toMillis();
        return tracker.submitRequest(
                runtime,
                0,
                ShardfenceClient::createFailedQuery,
                callback -> client.serveFiles(node, answers, callTimeoutMs, callback));
    }

    private void streamRows(SnapshotSink sink, Consumer<SnapshotSink> starter) {
        Objects.requireNonNull(sink, "sink");
        CompletableFuture<Outcome> end = tracker.submitRequest(
                runtime,
                0,
                failure -> Outcomes.createOutcome(OutcomeStatus.OUTCOME_STATUS_RETRYABLE, failure.reason()),
                callback -> starter.accept(new ForwardingSink(runtime, sink, callback)));
        var unused = end.thenAccept(outcome -> {
            if (outcome.getStatus() == OutcomeStatus.OUTCOME_STATUS_OK) {
                sink.onComplete();
            } else {
                sink.onFailure(outcome);
            }
        });
    }

    /** Closes the connections. Requests that are still pending fail as {@code UNKNOWN}. */
    @Override
    public void close() {
        runtime.close();
        tracker.failRequests(Status.UNAVAILABLE, "the client is closed");
    }

    /** Reads the cluster file on its own thread, because the file system may hang. */
    private void reloadContactNodes() {
        if (pendingReload.isDone()) {
            pendingReload = CompletableFuture.supplyAsync(
                            () -> file.reloadFile().toSpec().getTopology().getNodesList(),
                            ShardfenceClient::startReloadThread)
                    .thenAcceptAsync(client::addContactNodes, runtime);
        }
    }

    private static void startReloadThread(Runnable task) {
        Thread thread = new Thread(task, "shardfence-reload");
        thread.setDaemon(true);
        thread.start();
    }

    private CompletableFuture<Boolean> writeForMatch(OperationKind kind, byte[] key, ByteString value) {
        return writeInOrder(
                kind,
                Sharing.NONE,
                List.of(ByteString.copyFrom(key)),
                value,
                false,
                pending -> pending.thenApply(ShardfenceClient::requireDefinite));
    }

    private CompletableFuture<Optional<byte[]>> writeForValue(OperationKind kind, byte[] key, byte[] value) {
        Step.Builder step = Steps.beginStep(kind, ByteString.copyFrom(key), ByteString.copyFrom(value));
        return runStep(step.setReturnsValue(true).build(), ShardfenceClient::decodeValue);
    }

    private <T> CompletableFuture<T> runStep(Step step, Function<DataResult, T> decoder) {
        TagTransaction transaction = new TagTransaction(List.of(step));
        return runTransaction(
                transaction,
                step.hasIncrement() ? Sharing.INCREMENTS : Sharing.NONE,
                result -> decoder.apply(transaction.getStepResults(result).get(0)));
    }

    /** Runs {@code onNotApplied} before the future completes, if the batch has certainly had no effect. */
    private CompletableFuture<Boolean> writeBatch(TagTransaction transaction, Runnable onNotApplied) {
        return runTransaction(transaction, Sharing.NONE, result -> {
            if (result.status() != Status.OK && result.status() != Status.UNKNOWN) {
                onNotApplied.run();
            }
            if (result.equals(TagTransaction.WATCH_FAILED)) {
                return false;
            }
            requireDefinite(result);
            return transaction.getStepResults(result).stream().allMatch(ShardfenceClient::requireDefinite);
        });
    }

    private <T> CompletableFuture<T> runTransaction(
            TagTransaction transaction, Sharing sharing, Function<DataResult, T> decoder) {
        return writeInOrder(
                transaction.getKind(),
                sharing,
                transaction.listKeys(),
                transaction.encodeValue(),
                transaction.returnsValue(),
                pending -> pending.thenApply(decoder));
    }

    private void readRangePages(TagRange.Pager pager, List<Row> rows, CompletableFuture<List<Row>> result) {
        if (pager.isFinished() || result.isDone()) {
            result.complete(rows);
            return;
        }
        var unused = submitUncheckedQuery(
                        callback -> client.scanKeys(pager.createRequest(Integer.MAX_VALUE), timeoutMs, callback))
                .thenAccept(page -> {
                    OptionalInt discardedCount = pager.restartInstant(page);
                    if (discardedCount.isPresent()) {
                        rows.subList(rows.size() - discardedCount.getAsInt(), rows.size())
                                .clear();
                    } else {
                        rows.addAll(pager.acceptPage(requireReply(page)));
                    }
                    readRangePages(pager, rows, result);
                })
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
    }

    private static Optional<byte[]> decodeValue(DataResult result) {
        return requireDefinite(result) ? Optional.of(result.value().toByteArray()) : Optional.empty();
    }

    private <T> CompletableFuture<T> writeInOrder(
            OperationKind kind,
            Sharing sharing,
            List<ByteString> keys,
            ByteString value,
            boolean returnsValue,
            Function<CompletableFuture<DataResult>, CompletableFuture<T>> decoder) {
        return submitOperation(
                kind,
                keys.get(0).size() + value.size(),
                decoder,
                (isCancelled, callback) ->
                        writes.addWrite(kind, sharing, keys, value, returnsValue, timeoutMs, isCancelled, callback));
    }

    /** {@code starter} gets a condition that holds once the returned future is done, whoever has completed it. */
    private <T> CompletableFuture<T> submitOperation(
            OperationKind kind,
            int byteCount,
            Function<CompletableFuture<DataResult>, CompletableFuture<T>> decoder,
            BiConsumer<BooleanSupplier, Consumer<DataResult>> starter) {
        CompletableFuture<DataResult> result = new CompletableFuture<>();
        CompletableFuture<T> decoded = decoder.apply(result);
        boolean isRead = Transactions.isRead(kind);
        var unused = tracker.<DataResult>submitRequest(
                        runtime,
                        byteCount,
                        failure -> DataResult.createFailure(
                                isRead ? tracker.getReadStatus(failure.status()) : failure.status(), failure.reason()),
                        callback -> starter.accept(decoded::isDone, callback))
                .thenAccept(result::complete);
        return decoded;
    }

    /** Returns whether the row matched, and throws for a failure. */
    private static boolean requireDefinite(DataResult result) {
        if (result.isFailure()) {
            throw new ShardfenceException(result.status(), result.reason()).wrapForFuture();
        }
        return result.status() == Status.OK;
    }

    private CompletableFuture<ShardQueryReply> submitQuery(Consumer<Consumer<QueryResult>> starter) {
        return submitUncheckedQuery(starter).thenApply(this::requireReply);
    }

    /** The future never fails. */
    private CompletableFuture<QueryResult> submitUncheckedQuery(Consumer<Consumer<QueryResult>> starter) {
        return tracker.submitRequest(runtime, 0, ShardfenceClient::createFailedQuery, starter);
    }

    private ShardQueryReply requireReply(QueryResult result) {
        if (!result.isOk()) {
            boolean isRefused = result.reply().getCode() == ResultCode.RESULT_CODE_INVALID;
            throw new ShardfenceException(
                    isRefused ? Status.INVALID : tracker.getReadStatus(Status.UNAVAILABLE), result.reason());
        }
        return result.reply();
    }

    private static QueryResult createFailedQuery(Failure failure) {
        return new QueryResult(ShardQueryReply.getDefaultInstance(), 0, failure.reason());
    }
}
