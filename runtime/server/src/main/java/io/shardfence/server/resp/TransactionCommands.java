package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Positions;
import io.shardfence.protocol.wire.KeyWatch;
import io.shardfence.protocol.wire.Step;
import io.shardfence.routing.TagTransaction;
import io.shardfence.transport.MemoryBudget;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One connection's WATCH, UNWATCH, MULTI, EXEC and DISCARD.
 *
 * <p>EXEC needs a watch whose reply was sent before the EXEC arrived. Its client then still waited at the watch's time, so any
 * write after that client gave up fails the watch. A client that reconnects replays its transaction without the answered WATCH,
 * so that cannot run either. See journal/decisions/watch.md.
 */
final class TransactionCommands {
    /** What the objects of a step or a watched key take on the heap. */
    private static final int STEP_OVERHEAD_BYTES = 128;

    /** A larger watch is discarded while other connections wait for memory, because its client may never end it. */
    private static final int MAX_RETAINED_WATCH_BYTES = MemoryBudget.GUARANTEED_BYTES / 2;

    private static final String ABORT_PREFIX = "EXECABORT Transaction discarded because of";
    private static final Execution OK = Execution.createImmediate(Reply.OK);
    private static final Execution QUEUED = Execution.createImmediate(Reply.createStatus("QUEUED"));

    private final InputHistory input;
    private final ConnectionMemory memory;
    private @Nullable Watch watch;
    /** Null outside MULTI. */
    private @Nullable Queue queue;
    /**
     * Since the last reset, the client has sent a WATCH whose keys {@link #watch} lacks: it failed, or its keys were discarded. The
     * client may have read those keys since, so EXEC replies null.
     */
    private boolean hasLostWatch;

    /** The keys of all WATCH commands since the last reset. */
    private static final class Watch {
        final long position;
        /** A key has null until its shard has answered. */
        Map<ByteString, @Nullable KeyWatch> keys = new LinkedHashMap<>();

        long byteCount;
        int unsentReplyCount;
        /** How much input had arrived when the latest reply was sent. */
        long replyInputOffset;
        /** A later WATCH was refused or has failed, so EXEC would not check all that its client has asked for. */
        boolean isIncomplete;

        Watch(long position) {
            this.position = position;
        }
    }

    private static final class Queue {
        final List<ParsedCommand> commands = new ArrayList<>();
        final List<Step> steps = new ArrayList<>();
        /** The arguments after each command's name. */
        long payloadBytes;
        /** What the connection's account counts. */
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

    /** Returns whether the connection has state that its client would miss on a new one. */
    boolean isOpen() {
        return watch != null || queue != null;
    }

    Execution parseWatch(Request.Command command) {
        ParsedCommand parsed = DataCommands.parseWatch(command);
        if (!(parsed instanceof RowCommand rows)) {
            return refuseWatch(parsed.createExecution());
        }
        Watch extended = watch != null
                ? watch
                : new Watch(Positions.hashKey(rows.steps().get(0).getKey()));
        List<ByteString> newKeys = rows.steps().stream()
                .map(Step::getKey)
                .distinct()
                .filter(key -> !extended.keys.containsKey(key))
                .toList();
        if (!rows.hasPosition(extended.position)) {
            return refuseWatch(Execution.createImmediate(DataCommands.CROSS_SLOT));
        } else if (extended.keys.size() + newKeys.size() > Limits.MAX_STEP_COUNT) {
            return refuseWatch(
                    Execution.createError("ERR a connection watches at most " + Limits.MAX_STEP_COUNT + " keys"));
        }
        watch = extended;
        return newKeys.isEmpty() ? OK : startWatch(extended, newKeys);
    }

    Execution runUnwatch() {
        clearWatch();
        hasLostWatch = false;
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

    /** An error aborts the transaction. */
    Execution queueCommand(Request.Command command, ParsedCommand parsed) {
        if (parsed instanceof Execution.Immediate immediate && Reply.isError(immediate.reply())) {
            return refuseCommand(immediate);
        } else if (queue == null || queue.hasError || watch == null) {
            // EXEC will fail, so nothing is kept.
            return QUEUED;
        }
        List<Step> steps = parsed instanceof RowCommand rows ? rows.steps() : List.of();
        int payloadBytes =
                command.arguments().stream().skip(1).mapToInt(ByteString::size).sum();
        int byteCount = payloadBytes + Math.max(1, steps.size()) * STEP_OVERHEAD_BYTES;
        if (parsed instanceof RowCommand rows && !rows.hasPosition(watch.position)) {
            return refuseCommand(Execution.createImmediate(DataCommands.CROSS_SLOT));
        } else if (Math.max(queue.commands.size() + 1, queue.steps.size() + steps.size()) > Limits.MAX_STEP_COUNT
                || queue.payloadBytes + payloadBytes > Limits.MAX_PAYLOAD_BYTES) {
            return refuseCommand(Execution.createError("ERR a transaction has at most " + Limits.MAX_STEP_COUNT
                    + " commands, key arguments and " + Limits.MAX_PAYLOAD_BYTES + " bytes"));
        }
        queue.steps.addAll(steps);
        queue.commands.add(parsed);
        queue.payloadBytes += payloadBytes;
        queue.byteCount += byteCount;
        memory.bytes.addBytes(byteCount);
        return QUEUED;
    }

    /** Returns {@code error}, and makes the EXEC of an open transaction fail. */
    Execution refuseCommand(Execution error) {
        if (queue != null) {
            memory.bytes.addBytes(-queue.byteCount);
            queue = new Queue();
            queue.hasError = true;
        }
        return error;
    }

    Execution refuseUnparsedCommand(Request.Refused command) {
        hasLostWatch |= command.name() == null || command.name().equals("WATCH");
        return refuseCommand(Execution.createImmediate(command.error()));
    }

    Execution parseExec(Request.Command command) {
        Queue ended = queue;
        Watch endedWatch = watch;
        boolean lacksKeys = hasLostWatch;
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
                || endedWatch.unsentReplyCount > 0
                || input.getCommandEndOffset() <= endedWatch.replyInputOffset) {
            return Execution.createError(
                    ABORT_PREFIX + ": EXEC must follow the reply to a WATCH on this connection,"
                            + " or a client that reconnects could run it twice; use MSET to write the keys of a {tag} together, and send other pipelines without MULTI");
        } else if (lacksKeys) {
            return Execution.createImmediate(Reply.NULL_ARRAY);
        }
        TagTransaction transaction = new TagTransaction(
                ended.steps,
                endedWatch.keys.values().stream().map(Objects::requireNonNull).toList());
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
        clearWatch();
        hasLostWatch = false;
    }

    private void clearWatch() {
        if (watch != null) {
            memory.bytes.addBytes(-watch.byteCount);
        }
        watch = null;
        memory.bytes.setDiscardTask(null);
    }

    private void discardKeys(Watch discarded) {
        hasLostWatch = true;
        memory.bytes.addBytes(-discarded.byteCount);
        discarded.byteCount = 0;
        discarded.keys = new LinkedHashMap<>();
    }

    /** A watch's time holds for every key of its shard, so one operation serves all of {@code keys}. */
    private Execution startWatch(Watch extended, List<ByteString> keys) {
        boolean isFirst = extended.keys.isEmpty();
        int byteCount =
                keys.stream().mapToInt(key -> key.size() + STEP_OVERHEAD_BYTES).sum();
        keys.forEach(key -> extended.keys.put(key, null));
        extended.unsentReplyCount++;
        extended.byteCount += byteCount;
        memory.bytes.addBytes(byteCount);
        if (extended.byteCount > MAX_RETAINED_WATCH_BYTES) {
            memory.bytes.setDiscardTask(() -> discardKeys(extended));
        }
        return (window, onReply) -> {
            window.addWatch(keys, result -> {
                if (result.isFailure()) {
                    extended.isIncomplete = true;
                    if (isFirst && watch == extended && extended.keys.size() == keys.size()) {
                        // The connection may now watch another tag.
                        clearWatch();
                        hasLostWatch = true;
                    }
                    onReply.accept(Reply.createError(result));
                    return;
                }
                keys.forEach(key -> extended.keys.replace(key, TagTransaction.createWatch(key, result)));
                onReply.accept(new Reply.Observed(Reply.OK, () -> {
                    extended.unsentReplyCount--;
                    extended.replyInputOffset = input.getReadOffset();
                }));
            });
            return true;
        };
    }

    private Execution refuseWatch(Execution error) {
        if (watch != null) {
            watch.isIncomplete = true;
        }
        hasLostWatch = true;
        return error;
    }

    private static Reply createExecReply(Queue ended, TagTransaction transaction, DataResult result) {
        if (result.equals(TagTransaction.WATCH_FAILED)) {
            return Reply.NULL_ARRAY;
        } else if (result.isFailure()) {
            return Reply.createError(result);
        }
        List<DataResult> results = transaction.getStepResults(result);
        List<Reply> replies = new ArrayList<>();
        int stepIndex = 0;
        for (ParsedCommand command : ended.commands) {
            if (command instanceof RowCommand rows) {
                int endIndex = stepIndex + rows.steps().size();
                replies.add(rows.createReply(results.subList(stepIndex, endIndex)));
                stepIndex = endIndex;
            } else {
                replies.add(((Execution.Immediate) command).reply());
            }
        }
        return Reply.createArray(replies);
    }
}
