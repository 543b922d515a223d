package io.shardfence.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.EventExecutor;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Steps;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the rest of a transaction whose MULTI was answered on an earlier connection. A client that reconnects by itself sends such
 * a rest, whose writes look like plain ones until its EXEC arrives. So a connection's first write is checked against the input behind
 * it. Lettuce sends such rests by default, so its first write also waits for that input. That covers a client that sends EXEC promptly,
 * and no router can cover all. See journal/bugs/resp-9.md.
 */
final class ReplayCheck {
    static final long WAIT_MS = 50;

    /** The wait is repeated this often while a large input arrives. A long pipeline of plain writes has the same delay. */
    private static final int MAX_WAIT_COUNT = 20;
    /** Less than TCP's initial window, so a sender that waits for an acknowledgement has sent more. */
    private static final int MIN_LARGE_INPUT_BYTES = 8 << 10;
    /** The check reads this much without a reservation, and then reserves as much at a time. */
    private static final int READ_STEP_BYTES = 128 << 10;
    /** The payload omits the names and the framing of the commands, which take less than 128 bytes for each. */
    private static final int MAX_REST_BYTES = Limits.MAX_PAYLOAD_BYTES + READ_STEP_BYTES;
    /** More than a transaction can have, and than fit into READ_STEP_BYTES. It limits the time of a scan. */
    private static final int MAX_ARGUMENT_COUNT = 32 * Limits.MAX_STEP_COUNT;

    private static final Pattern LENGTH_LINE = Pattern.compile(".\\d+\r\n");
    private static final int MAX_LINE_BYTES = 12;
    private static final int MALFORMED_LINE = -1;
    private static final int INCOMPLETE_LINE = -2;

    private final EventExecutor executor;
    private final LoopMonitor monitor;
    private final ConnectionMemory memory;
    private final Supplier<ByteBuf> unparsedInput;
    private final Runnable turnTrigger;
    private boolean isLettuce;
    /** The connection has begun a transaction or a write of its own, so no rest can follow. */
    private boolean isChecked;
    /** A write has run as a plain one, and the connection has had no transaction command. */
    private boolean mayHaveAppliedRest;

    private @Nullable GuardedWrite undecidedWrite;

    /** What the input behind a write shows. */
    private enum ScanResult {
        /** Its first transaction command is an EXEC or a DISCARD. */
        REST,
        /** That is a WATCH or a MULTI, or the input is malformed or too long for a transaction. */
        NO_REST,
        ENDS_INSIDE_COMMAND,
        ENDS_BETWEEN_COMMANDS;

        boolean isFinal() {
            return this == REST || this == NO_REST;
        }
    }

    ReplayCheck(
            EventExecutor executor,
            LoopMonitor monitor,
            ConnectionMemory memory,
            Supplier<ByteBuf> unparsedInput,
            Runnable turnTrigger) {
        this.executor = executor;
        this.monitor = monitor;
        this.memory = memory;
        this.unparsedInput = unparsedInput;
        this.turnTrigger = turnTrigger;
    }

    void recordCommand(String name, Request.Command command) {
        if (name.equals("CLIENT") && command.getArgumentCount() == 4) {
            // Frameworks append their own name to that of the library.
            isLettuce |= command.getKeyword(2).equals("LIB-NAME")
                    && command.getKeyword(3).startsWith("LETTUCE");
        } else if ((!isChecked || mayHaveAppliedRest) && isTransactionCommand(name)) {
            isChecked = true;
            mayHaveAppliedRest = false;
        }
    }

    /** Returns whether the command ends a rest that was not recognized in time. It must precede {@link #recordCommand}. */
    boolean endsAppliedRest(String name) {
        return mayHaveAppliedRest && isTransactionEnd(name);
    }

    /** An {@code ERR} would tell the client that its transaction had no effect. */
    static Execution createAppliedRestError(String name) {
        return Execution.createError(
                "UNKNOWN " + name + " without MULTI: the earlier writes of this connection ran as plain ones;"
                        + " a client must not reconnect inside a transaction");
    }

    /** Returns whether the unparsed input must be kept, because it decides how a command runs. */
    boolean isUndecided() {
        return undecidedWrite != null;
    }

    /** Returns whether the connection must read on, although it parses nothing. */
    boolean needsInput() {
        return undecidedWrite != null && getInputBytes() < undecidedWrite.maxInputBytes;
    }

    /** Returns an execution that runs {@code parsed}, or that of {@code onReplay} if the command belongs to an earlier MULTI. */
    Execution guardCommand(ParsedCommand parsed, Supplier<Execution> onReplay) {
        if (isChecked
                || !(parsed instanceof RowCommand rows && rows.steps().stream().anyMatch(Steps::isWrite))) {
            return parsed.createExecution();
        } else if (!isLettuce) {
            return finishCheck(scanInput(unparsedInput.get().slice()), parsed, onReplay);
        }
        undecidedWrite = new GuardedWrite(parsed, onReplay);
        undecidedWrite.startWait();
        return undecidedWrite;
    }

    private Execution finishCheck(ScanResult result, ParsedCommand parsed, Supplier<Execution> onReplay) {
        isChecked = true;
        mayHaveAppliedRest = result != ScanResult.REST;
        return mayHaveAppliedRest ? parsed.createExecution() : onReplay.get();
    }

    private int getInputBytes() {
        return unparsedInput.get().readableBytes();
    }

    private final class GuardedWrite implements Execution {
        private final ParsedCommand parsed;
        private final Supplier<Execution> onReplay;
        private @Nullable Execution chosen;
        private int maxInputBytes = READ_STEP_BYTES;
        private int reservedBytes;
        private int waitCount;
        private int waitStartBytes;
        /** The connection has lacked the memory to read during the present wait, so that shows nothing about its client. */
        private boolean hasLackedMemory;

        private boolean hasWaitEnded;

        GuardedWrite(ParsedCommand parsed, Supplier<Execution> onReplay) {
            this.parsed = parsed;
            this.onReplay = onReplay;
        }

        @Override
        public boolean startOperations(OperationWindow window, Consumer<Reply> onReply) {
            if (chosen == null) {
                chosen = chooseExecution();
                if (chosen == null) {
                    return false;
                }
                releaseReservation();
                undecidedWrite = null;
            }
            return chosen.startOperations(window, onReply);
        }

        private void startWait() {
            waitStartBytes = getInputBytes();
            hasLackedMemory = false;
            hasWaitEnded = false;
            Runnable endWait = () -> {
                hasWaitEnded = true;
                turnTrigger.run();
            };
            // The poll shows the input that arrived in time, even if this thread has stalled.
            var unused = executor.schedule(() -> monitor.runAfterNextPoll(endWait), WAIT_MS, TimeUnit.MILLISECONDS);
        }

        /** Returns null while the write must wait. */
        private @Nullable Execution chooseExecution() {
            boolean isFull = getInputBytes() >= maxInputBytes;
            if (!hasWaitEnded && !isFull) {
                return null;
            }
            ScanResult result = scanInput(unparsedInput.get().slice());
            if (!result.isFinal() && isFull && !reserveReadStep()) {
                hasLackedMemory = true;
                // The next write is checked again, because it may belong to the same rest.
                return memory.hasInputWaitTimedOut()
                        ? Execution.createImmediate(Reply.createError(ConnectionMemory.WAIT_TIMED_OUT))
                        : null;
            } else if (!result.isFinal() && !hasWaitEnded) {
                return null;
            } else if (!result.isFinal()
                    && (hasLackedMemory || (isInputArriving(result) && ++waitCount < MAX_WAIT_COUNT))) {
                startWait();
                return null;
            }
            return finishCheck(result, parsed, onReplay);
        }

        private boolean isInputArriving(ScanResult result) {
            int knownBytes = result == ScanResult.ENDS_INSIDE_COMMAND ? 0 : waitStartBytes;
            return getInputBytes() - knownBytes >= MIN_LARGE_INPUT_BYTES;
        }

        /** The connection has counted the input of the previous step itself. */
        private boolean reserveReadStep() {
            releaseReservation();
            if (!memory.reserveBytes(READ_STEP_BYTES)) {
                return false;
            }
            reservedBytes = READ_STEP_BYTES;
            maxInputBytes = getInputBytes() + READ_STEP_BYTES;
            return true;
        }

        private void releaseReservation() {
            if (reservedBytes > 0) {
                memory.bytes.addBytes(-reservedBytes);
                reservedBytes = 0;
            }
        }
    }

    private static boolean isTransactionCommand(String name) {
        return name.equals("WATCH") || name.equals("MULTI") || isTransactionEnd(name);
    }

    private static boolean isTransactionEnd(String name) {
        return name.equals("EXEC") || name.equals("DISCARD");
    }

    /** Consumes {@code input}. */
    private static ScanResult scanInput(ByteBuf input) {
        ScanResult truncated =
                input.readableBytes() < MAX_REST_BYTES ? ScanResult.ENDS_INSIDE_COMMAND : ScanResult.NO_REST;
        int totalArgumentCount = 0;
        while (input.isReadable()) {
            int argumentCount = readLength(input, '*');
            if (argumentCount <= 0) {
                return argumentCount == INCOMPLETE_LINE ? truncated : ScanResult.NO_REST;
            }
            for (int index = 0; index < argumentCount; index++) {
                int byteCount = readLength(input, '$');
                if (byteCount == MALFORMED_LINE || ++totalArgumentCount > MAX_ARGUMENT_COUNT) {
                    return ScanResult.NO_REST;
                } else if (byteCount == INCOMPLETE_LINE || input.readableBytes() - 2 < byteCount) {
                    return truncated;
                }
                if (index == 0 && byteCount <= "DISCARD".length()) {
                    String name = input.toString(input.readerIndex(), byteCount, StandardCharsets.ISO_8859_1)
                            .toUpperCase(Locale.ROOT);
                    if (isTransactionCommand(name)) {
                        return isTransactionEnd(name) ? ScanResult.REST : ScanResult.NO_REST;
                    }
                }
                input.skipBytes(byteCount + 2);
            }
        }
        return truncated.isFinal() ? truncated : ScanResult.ENDS_BETWEEN_COMMANDS;
    }

    /** Returns the number in the next line, which must have {@code prefix} and at most nine digits, or one of the two errors. */
    private static int readLength(ByteBuf input, char prefix) {
        int lineBytes = input.bytesBefore(Math.min(input.readableBytes(), MAX_LINE_BYTES), (byte) '\n') + 1;
        if (lineBytes == 0 && input.readableBytes() < MAX_LINE_BYTES) {
            return INCOMPLETE_LINE;
        }
        String line =
                input.readCharSequence(lineBytes, StandardCharsets.ISO_8859_1).toString();
        return LENGTH_LINE.matcher(line).matches() && line.charAt(0) == prefix
                ? Integer.parseInt(line, 1, lineBytes - 2, 10)
                : MALFORMED_LINE;
    }
}
