package io.shardfence.transfer;

import io.shardfence.protocol.env.Endpoint;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.env.TransferThread;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.protocol.wire.TransferMessage;
import java.util.List;

/**
 * Moves table files between nodes. A node serves every file that it holds or is still receiving, so replicas that each
 * name their predecessor as the first source form a pipelined chain, and no link carries a file twice while the chain keeps up.
 *
 * <p>The logic thread calls the public methods. All else runs on the transfer thread.
 */
public final class TableTransfers {
    private static final long TICK_MS = 100;

    private final TransferContext context;
    private final TableServer server;
    private final Downloads downloads;
    private final ProcessorProbe processor;
    private volatile List<TransferStatistics.Wait> waits = List.of();

    public TableTransfers(TransferThread thread, TableFiles files, Pacer pacer) {
        context = new TransferContext(thread, files, pacer, new Detours(pacer));
        processor = new ProcessorProbe(context.getScheduler(), pacer.disk);
        server = new TableServer(context, processor);
        downloads = new Downloads(context, processor, server::notifyWatchers);
    }

    public void start() {
        context.files().setDiskPacer(context.pacer().disk.pacer);
        context.thread().addEndpoint(new Receiver());
        context.thread().execute(() -> context.getScheduler().repeat(TICK_MS, this::runTick));
    }

    /**
     * Obtains {@code table} for a copy, resuming at the next of {@code sources} whenever one fails. A file has one fetch at
     * a time.
     *
     * @param sources in order of preference; the local node is one if it has the export
     */
    public Fetch fetchTable(TableFile table, List<Integer> sources, FetchListener listener) {
        return startFetch(table, sources, false, listener);
    }

    /** As {@link #fetchTable}, for a file that restores a replica. It goes first, and may use more of the disk. */
    public Fetch fetchSnapshotTable(TableFile table, int source, FetchListener listener) {
        return startFetch(table, List.of(source), true, listener);
    }

    public Detours getDetours() {
        return context.detours();
    }

    public TableFiles getFiles() {
        return context.files();
    }

    public TransferStatistics getStatistics() {
        return new TransferStatistics(
                server.sentByteCount, downloads.receivedByteCount, downloads.corruptFileCount, waits);
    }

    private Fetch startFetch(TableFile table, List<Integer> sources, boolean restoresReplica, FetchListener listener) {
        if (table.getByteCount() <= 0 || sources.isEmpty()) {
            throw new IllegalArgumentException(
                    "cannot fetch " + table.getByteCount() + " bytes from the sources " + sources);
        }
        Fetch fetch = new Fetch(context, downloads, table, listener);
        fetch.start(List.copyOf(sources), restoresReplica);
        return fetch;
    }

    private void runTick() {
        if (context.pacer().disk.hasBulkWork()) {
            processor.requestSamples();
        }
        server.onTick();
        downloads.onTick();
        waits = downloads.getAll().stream()
                .map(download -> new TransferStatistics.Wait(download.getWaitReason(), download.getSource()))
                .toList();
    }

    private final class Receiver implements Endpoint {
        @Override
        public void onMessage(int sender, Envelope envelope) {
            if (getDetours().forwardMessage(context.thread().getEnvironment().network(), sender, envelope)) {
                return;
            }
            int peer = Detours.getSource(sender, envelope);
            TransferMessage message = envelope.getTransfer();
            processor.requestSamples();
            switch (message.getBodyCase()) {
                case WATCH -> server.onWatch(peer, message.getWatch());
                case PIECE_REQUEST -> server.onPieceRequest(peer, message.getPieceRequest());
                case STATUS -> downloads.onStatus(peer, message.getStatus());
                case PIECE -> downloads.onPiece(peer, message.getPiece());
                case BODY_NOT_SET -> {}
            }
        }

        @Override
        public void onDisconnect(int peer) {
            downloads.onDisconnect(peer);
        }
    }
}
