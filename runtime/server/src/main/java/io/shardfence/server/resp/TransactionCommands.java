package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.routing.KeyTransaction;
import io.shardfence.routing.KeyTransaction.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One connection's WATCH, UNWATCH, MULTI, EXEC and DISCARD.
 *
 * <p>EXEC needs a watch whose reply was sent before the EXEC arrived. Its client then still waited at the watch's time, so any
 * write after that client gave up fails the watch. A client that reconnects replays its transaction without the answered WATCH,
 * so that cannot run either. See journal/decisions/watch.md.
 */
final class TransactionCommands {
    /** Keeps the reply within the limit of an MGET. */
    static final int MAX_STEP_COUNT = 64;

    static final int MAX_QUEUED_BYTES = 4 << 20;

    private static final String ABORT_PREFIX = "EXECABORT Transaction discarded because of";
    private static final Execution OK = Execution.createImmediate(Reply.OK);
    private static final Execution QUEUED = Execution.createImmediate(Reply.createStatus("QUEUED"));

    private final InputHistory input;
    private final ConnectionMemory memory;
    private @Nullable Watch watch;
    /** Null outside MULTI. */
    private @Nullable Queue queue;

    private static final class Watch {
        final ByteString key;
        /** Null until the shard has answered. */
        @Nullable
        ByteString time;

        /** How much input had arrived when the reply was sent. */
        long replyInputOffset = Long.MAX_VALUE;
        /** A later WATCH was refused, so EXEC would not check all that its client has asked for. */
        boolean isIncomplete;

        Watch(ByteString key) {
            this.key = key;
        }
    }

    private static final class Queue {
        /** Each is a {@link RowCommand} or an {@link Execution.Immediate}. */
        final List<Execution> commands = new ArrayList<>();

        final List<Step> steps = new ArrayList<>();
        long byteCount;
        boolean hasError;
    }

    TransactionCommands(InputHistory input, ConnectionMemory memory) {
        this.input = input;
        this.memory = memory;
    }

    boolean isQueueing() {
        return queue != null;
    }

    Execution parseWatch(Request.Command command) {
        Execution parsed = DataCommands.parseMultiKey(OperationKind.OPERATION_KIND_WATCH, command);
        if (!(parsed instanceof RowCommand rows)) {
            return refuseWatch(parsed);
        }
        ByteString key = watch == null ? rows.getKeys().get(0) : watch.key;
        Execution refusal = checkKeys(key, rows.getKeys());
        if (refusal != null) {
            return refuseWatch(refusal);
        }
        return watch == null ? startWatch(key) : OK;
    }

    Execution runUnwatch() {
        watch = null;
        return OK;
    }

    /** It succeeds without a watch too, because after an error some clients go on to send the commands, which must not run. */
    Execution runMulti() {
        queue = new Queue();
        return OK;
    }

    Execution runDiscard() {
        if (queue == null) {
            return Execution.createError("ERR DISCARD without MULTI");
        }
        reset();
        return OK;
    }

    /** Queues {@code parsed}, which is a {@link RowCommand} or has its reply already. An error aborts the transaction. */
    Execution queueCommand(Request.Command command, Execution parsed) {
        if (parsed instanceof Execution.Immediate immediate && Reply.isError(immediate.reply())) {
            return refuseCommand(parsed);
        } else if (queue == null || queue.hasError || watch == null) {
            // EXEC will fail, so nothing is kept.
            return QUEUED;
        }
        List<ByteString> keys = parsed instanceof RowCommand rows ? rows.getKeys() : List.of();
        Execution refusal = checkKeys(watch.key, keys);
        int byteCount = command.arguments().stream().mapToInt(ByteString::size).sum();
        if (refusal != null) {
            return refuseCommand(refusal);
        } else if (Math.max(queue.commands.size() + 1, queue.steps.size() + keys.size()) > MAX_STEP_COUNT
                || queue.byteCount + byteCount > MAX_QUEUED_BYTES) {
            return refuseCommand(Execution.createError("ERR a transaction has at most " + MAX_STEP_COUNT
                    + " commands, key arguments and " + MAX_QUEUED_BYTES + " bytes"));
        }
        if (parsed instanceof RowCommand rows) {
            queue.steps.addAll(Collections.nCopies(keys.size(), rows.getStep()));
        }
        queue.commands.add(parsed);
        queue.byteCount += byteCount;
        memory.bytes.addBytes(byteCount);
        return QUEUED;
    }

    /** Returns {@code error}, and makes the EXEC of an open transaction fail. */
    Execution refuseCommand(Execution error) {
        if (queue != null) {
            queue.hasError = true;
        }
        return error;
    }

    Execution parseExec(Request.Command command) {
        Queue ended = queue;
        Watch endedWatch = watch;
        if (command.getArgumentCount() != 1) {
            reset();
            return Execution.createError(ABORT_PREFIX + ": wrong number of arguments for 'exec' command");
        } else if (ended == null) {
            return Execution.createError("ERR EXEC without MULTI");
        }
        reset();
        if (ended.hasError || (endedWatch != null && endedWatch.isIncomplete)) {
            return Execution.createError(ABORT_PREFIX + " previous errors.");
        } else if (endedWatch == null
                || endedWatch.time == null
                || input.getCommandEndOffset() <= endedWatch.replyInputOffset) {
            return Execution.createError(ABORT_PREFIX + ": EXEC must follow the reply to a WATCH on this connection,"
                    + " or a client that reconnects could run it twice; send other pipelines without MULTI");
        }
        KeyTransaction transaction = new KeyTransaction(endedWatch.key, ended.steps, endedWatch.time);
        memory.bytes.addBytes(ended.byteCount);
        return (window, onReply) -> {
            window.addTransaction(transaction, result -> {
                onReply.accept(createExecReply(ended, transaction, result));
                memory.bytes.addBytes(-ended.byteCount);
            });
            return true;
        };
    }

    /** Ends the watch and the transaction, and frees the queued commands. */
    void reset() {
        if (queue != null) {
            memory.bytes.addBytes(-queue.byteCount);
        }
        queue = null;
        watch = null;
    }

    private Execution startWatch(ByteString key) {
        Watch started = new Watch(key);
        watch = started;
        return (window, onReply) -> {
            window.addOperation(key, new Step(OperationKind.OPERATION_KIND_WATCH, ByteString.EMPTY), result -> {
                if (result.isFailure()) {
                    watch = watch == started ? null : watch;
                    onReply.accept(Reply.createError(result));
                } else {
                    started.time = result.value();
                    onReply.accept(
                            new Reply.Observed(Reply.OK, () -> started.replyInputOffset = input.getReadOffset()));
                }
            });
            return true;
        };
    }

    private Execution refuseWatch(Execution error) {
        if (watch != null) {
            watch.isIncomplete = true;
        }
        return error;
    }

    /** Returns an error unless all of {@code keys} are {@code watchedKey}. */
    private static @Nullable Execution checkKeys(ByteString watchedKey, List<ByteString> keys) {
        if (keys.stream().allMatch(watchedKey::equals)) {
            return null;
        }
        long position = Positions.hashKey(watchedKey);
        return Execution.createError(
                keys.stream().allMatch(key -> Positions.hashKey(key) == position)
                        ? "ERR a transaction can use only the one key that it watches, even within a {tag}"
                        : "CROSSSLOT a transaction can use only the one key that it watches");
    }

    private static Reply createExecReply(Queue ended, KeyTransaction transaction, DataResult result) {
        if (result.equals(KeyTransaction.WATCH_FAILED)) {
            return Reply.NULL_ARRAY;
        } else if (result.isFailure()) {
            return Reply.createError(result);
        }
        List<DataResult> results = transaction.getStepResults(result);
        List<Reply> replies = new ArrayList<>();
        int stepIndex = 0;
        for (Execution command : ended.commands) {
            if (command instanceof RowCommand rows) {
                int endIndex = stepIndex + rows.getKeys().size();
                replies.add(rows.createReply(results.subList(stepIndex, endIndex)));
                stepIndex = endIndex;
            } else {
                replies.add(((Execution.Immediate) command).reply());
            }
        }
        return Reply.createArray(replies);
    }
}
