package io.shardfence.backup.load;

import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.backup.repository.TemporaryBackup;
import io.shardfence.protocol.wire.FileRange;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.NodeRole;
import io.shardfence.protocol.wire.ServeFiles;
import io.shardfence.protocol.wire.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves a command's {@link TemporaryBackup} to the servers, by answering the reads that they return to its polls. */
public final class FileServer implements AutoCloseable {
    /** While one poll carries answers, the others wait for new reads. */
    private static final int POLLS_PER_SERVER = 4;

    private static final int THREAD_COUNT = 4;
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);
    private static final long RETRY_DELAY_MS = 500;
    private static final long TOPOLOGY_INTERVAL_SECONDS = 5;

    private final ShardfenceClient client;
    private final TemporaryBackup files;
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(THREAD_COUNT);
    private final Future<?> refresher;
    private final Set<Integer> servers = ConcurrentHashMap.newKeySet();
    private volatile @Nullable IOException failure;

    public FileServer(AdminClient admin, ShardfenceClient client, TemporaryBackup files) {
        this.client = client;
        this.files = files;
        refresher = threads.scheduleWithFixedDelay(
                () -> pollNewServers(admin), 0, TOPOLOGY_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    private void pollNewServers(AdminClient admin) {
        Topology topology;
        try {
            topology = admin.getTopology();
        } catch (AdminException e) {
            // The next round asks again, and the watcher of the job reports a lasting outage.
            return;
        }
        for (NodeInfo node : topology.getNodesList()) {
            if (node.getRole() == NodeRole.NODE_ROLE_SERVER && servers.add(node.getId())) {
                for (int index = 0; index < POLLS_PER_SERVER; index++) {
                    sendPoll(node.getId(), ThreadLocalRandom.current().nextLong(), List.of());
                }
            }
        }
    }

    /** Throws the failure of a read of the files. An interrupt would close them, so running reads end by themselves. */
    @Override
    public void close() throws IOException {
        refresher.cancel(false);
        threads.shutdown();
        IOException cause = failure;
        if (cause != null) {
            throw cause;
        }
    }

    private void sendPoll(int node, long pollId, List<FileRange> reads) {
        ServeFiles.Builder poll =
                ServeFiles.newBuilder().setSourceId(files.getId()).setPollId(pollId);
        try {
            for (FileRange read : reads) {
                byte[] data = files.readRange(
                        read.getFile(), read.getOffset(), Math.min(read.getLength(), CommandFiles.MAX_POLL_BYTES));
                FileRange.Builder answer = poll.addRangesBuilder().setReadId(read.getReadId());
                if (data != null) {
                    answer.setData(UnsafeByteOperations.unsafeWrap(data));
                }
            }
        } catch (IOException e) {
            failure = e;
            return;
        }
        // After close, the executor rejects the next poll.
        var unused = client.serveFiles(node, poll.build(), POLL_TIMEOUT)
                .thenAccept(result -> (result.isOk()
                                ? threads
                                : CompletableFuture.delayedExecutor(RETRY_DELAY_MS, TimeUnit.MILLISECONDS, threads))
                        .execute(() -> sendPoll(node, pollId, result.reply().getFileReadsList())));
    }
}
