package io.shardfence.transfer;

import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.TableFiles;
import io.shardfence.protocol.wire.TableFile;
import io.shardfence.protocol.wire.TransferMessage;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/**
 * Moves table files between nodes. A node serves every file that it holds or is still receiving, so replicas that each
 * name their predecessor as the first source form a pipelined chain, and no link carries a file twice.
 */
public final class TableTransfers {
    private static final long TICK_MS = 100;
    private static final long BUDGET_INTERVAL_MS = 1_000;

    private final TransferContext context;
    private final Supplier<Collection<Integer>> groupPeers;
    private final TableServer server;
    private final Downloads downloads;

    /** {@code groupPeers} are the nodes on which the latency of this node's users depends. */
    public TableTransfers(Environment env, TableFiles files, Pacer pacer, Supplier<Collection<Integer>> groupPeers) {
        this.groupPeers = groupPeers;
        context = new TransferContext(env, files, pacer);
        server = new TableServer(context);
        downloads = new Downloads(context, server::notifyWatchers);
    }

    public void start() {
        context.env().scheduler().repeat(TICK_MS, () -> {
            server.onTick();
            downloads.onTick();
        });
        context.env().scheduler().repeat(BUDGET_INTERVAL_MS, this::announceBudget);
    }

    /**
     * Obtains {@code table}, resuming at the next of {@code sources} whenever one fails. A file that is already here is only
     * verified. Cancel the fetch before deleting the file.
     *
     * @param sources in order of preference; the local node is ignored
     */
    public Fetch fetchTable(TableFile table, List<Integer> sources, FetchListener listener) {
        if (table.getByteCount() <= 0) {
            throw new IllegalArgumentException("byte_count must be positive, but is " + table.getByteCount());
        }
        return downloads.addFetch(table, sources, listener);
    }

    public TableFiles getFiles() {
        return context.files();
    }

    /** Returns what each file that is being fetched waits for. */
    public List<Fetch.WaitReason> getWaitReasons() {
        return downloads.getAll().stream().map(Download::getWaitReason).toList();
    }

    /** Returns the bytes of all pieces sent, including relayed and repeated ones. */
    public long getSentByteCount() {
        return server.getSentByteCount();
    }

    public long getReceivedByteCount() {
        return downloads.getReceivedByteCount();
    }

    /** Returns how many received or recovered files have failed verification. */
    public long getCorruptFileCount() {
        return downloads.corruptFileCount;
    }

    public void onMessage(int peer, TransferMessage message) {
        switch (message.getBodyCase()) {
            case WATCH -> server.onWatch(peer, message.getWatch());
            case PIECE_REQUEST -> server.onPieceRequest(peer, message.getPieceRequest());
            case CORRUPT_TABLE_ID -> server.onCorruptionReport(message.getCorruptTableId());
            case STATUS -> downloads.onStatus(peer, message.getStatus());
            case PIECE -> downloads.onPiece(peer, message.getPiece());
            case DELAY_BUDGET_MS ->
                context.pacer().budget.onLeaderBudget(message.getDelayBudgetMs(), context.getNowMs());
            case BODY_NOT_SET -> {}
        }
    }

    public void onDisconnect(int peer) {
        downloads.onDisconnect(peer);
    }

    private void announceBudget() {
        int budgetMs = context.pacer().budget.getOwnMs();
        if (budgetMs != DelayBudget.NONE) {
            groupPeers
                    .get()
                    .forEach(peer ->
                            context.send(peer, TransferMessage.newBuilder().setDelayBudgetMs(budgetMs)));
        }
    }
}
