package io.shardfence.transfer;

import io.shardfence.protocol.env.IncomingTable;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.wire.TableFile;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The logic thread's handle of a {@link Download}. Only its start and its outcome pass between the threads. */
public final class Fetch {
    volatile long receivedByteCount;
    volatile WaitReason waitReason = WaitReason.SOURCE;

    final long pacedByteCount;

    private final TransferContext context;
    private final Downloads downloads;
    private final TableFile table;
    private final FetchListener listener;
    private boolean ended;

    /** What a fetch is waiting for. */
    public enum WaitReason {
        /** No source has the next bytes yet, none answers, or the source holds the requests back. */
        SOURCE,
        NETWORK,
        DISK,
        PROCESSOR,
        OPERATOR_RATE
    }

    Fetch(TransferContext context, Downloads downloads, TableFile table, FetchListener listener) {
        this.context = context;
        this.downloads = downloads;
        // The file's verification compares whole descriptions.
        this.table = table.toBuilder().clearPacedByteCount().build();
        pacedByteCount = table.hasPacedByteCount() ? table.getPacedByteCount() : Long.MAX_VALUE;
        this.listener = listener;
    }

    /** Suppresses the listener and deletes the file, unless the listener has been called. */
    public void cancel() {
        if (!ended) {
            ended = true;
            context.files().delete(table.getId());
            context.thread().execute(() -> downloads.remove(table.getId()));
        }
    }

    public long getReceivedByteCount() {
        return receivedByteCount;
    }

    public WaitReason getWaitReason() {
        return waitReason;
    }

    void start(List<Integer> sources, boolean restoresReplica) {
        IncomingTable file = context.files().create(table, restoresReplica);
        context.thread().execute(() -> {
            if (file == null) {
                reportNoSpace();
            } else {
                downloads.add(new Download(context, downloads, this, file, sources, restoresReplica));
            }
        });
    }

    void reportFetched(IncomingTable file) {
        reportOutcome(file, FetchListener::onUnavailable);
    }

    void reportUnavailable() {
        context.hitProbe(TransferProbe.FETCH_UNAVAILABLE);
        reportOutcome(null, FetchListener::onUnavailable);
    }

    void reportNoSpace() {
        context.hitProbe(TransferProbe.FETCH_WITHOUT_SPACE);
        reportOutcome(null, FetchListener::onNoSpace);
    }

    private void reportOutcome(@Nullable IncomingTable intactFile, Consumer<FetchListener> onFailure) {
        context.thread().runOnLogicThread(() -> {
            if (ended) {
                return;
            }
            ended = true;
            TableFiles files = context.files();
            if (intactFile != null && files.markVerified(intactFile)) {
                listener.onFetched();
            } else {
                files.delete(table.getId());
                onFailure.accept(listener);
            }
        });
    }
}
