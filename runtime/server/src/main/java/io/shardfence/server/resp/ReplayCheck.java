package io.shardfence.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.EventExecutor;
import io.shardfence.protocol.Steps;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the rest of a transaction whose MULTI was answered on an earlier connection. Lettuce reconnects by itself and sends such
 * a rest, whose writes look like plain ones until its EXEC arrives. So the first write of its connections waits for the input behind
 * it. That covers a client that sends EXEC promptly, and no router can cover all. See journal/bugs/resp-9.md.
 */
final class ReplayCheck {
    static final long WAIT_MS = 50;

    private static final int MAX_INPUT_BYTES = 128 << 10;

    private final EventExecutor executor;
    private final LoopMonitor monitor;
    private final Supplier<ByteBuf> unparsedInput;
    private final Runnable turnTrigger;
    private boolean isLettuce;
    /** The connection has begun a transaction or a write of its own, so no rest can follow. */
    private boolean isChecked;

    private boolean isWaiting;
    private boolean isUndecided;

    ReplayCheck(EventExecutor executor, LoopMonitor monitor, Supplier<ByteBuf> unparsedInput, Runnable turnTrigger) {
        this.executor = executor;
        this.monitor = monitor;
        this.unparsedInput = unparsedInput;
        this.turnTrigger = turnTrigger;
    }

    void recordCommand(String name, Request.Command command) {
        if (name.equals("CLIENT") && command.getArgumentCount() == 4) {
            // Frameworks append their own name to that of the library.
            isLettuce |= command.getKeyword(2).equals("LIB-NAME")
                    && command.getKeyword(3).startsWith("LETTUCE");
        } else if (!isChecked) {
            isChecked = isTransactionCommand(name);
        }
    }

    /** Returns whether the unparsed input must be kept, because it decides how a command runs. */
    boolean isUndecided() {
        return isUndecided;
    }

    /** Returns whether the connection must read on, although it parses nothing. */
    boolean needsInput() {
        return isWaiting && unparsedInput.get().readableBytes() < MAX_INPUT_BYTES;
    }

    /** Returns an execution that runs {@code parsed}, or that of {@code onReplay} if the command belongs to an earlier MULTI. */
    Execution guardCommand(ParsedCommand parsed, Supplier<Execution> onReplay) {
        if (isChecked
                || !isLettuce
                || !(parsed instanceof RowCommand rows && rows.steps().stream().anyMatch(Steps::isWrite))) {
            return parsed.createExecution();
        }
        isChecked = true;
        isWaiting = true;
        isUndecided = true;
        Runnable endWait = () -> {
            isWaiting = false;
            turnTrigger.run();
        };
        // The poll shows the input that arrived in time, even if this thread has stalled.
        var unused = executor.schedule(() -> monitor.runAfterNextPoll(endWait), WAIT_MS, TimeUnit.MILLISECONDS);
        return new Execution() {
            private @Nullable Execution chosen;

            @Override
            public boolean startOperations(OperationWindow window, Consumer<Reply> onReply) {
                if (isWaiting) {
                    return false;
                } else if (chosen == null) {
                    isUndecided = false;
                    chosen = endsTransaction(unparsedInput.get().slice()) ? onReplay.get() : parsed.createExecution();
                }
                return chosen.startOperations(window, onReply);
            }
        };
    }

    private static boolean isTransactionCommand(String name) {
        return name.equals("WATCH") || name.equals("MULTI") || name.equals("EXEC") || name.equals("DISCARD");
    }

    /** Returns whether the first transaction command in {@code input}, which it consumes, is an EXEC or a DISCARD. */
    private static boolean endsTransaction(ByteBuf input) {
        for (int argumentCount; (argumentCount = readLength(input, '*')) > 0; ) {
            for (int index = 0; index < argumentCount; index++) {
                int byteCount = readLength(input, '$');
                if (byteCount < 0 || input.readableBytes() - 2 < byteCount) {
                    return false;
                }
                if (index == 0 && byteCount <= "DISCARD".length()) {
                    String name = input.toString(input.readerIndex(), byteCount, StandardCharsets.ISO_8859_1)
                            .toUpperCase(Locale.ROOT);
                    if (isTransactionCommand(name)) {
                        return name.equals("EXEC") || name.equals("DISCARD");
                    }
                }
                input.skipBytes(byteCount + 2);
            }
        }
        return false;
    }

    /** Returns the number in the next line, or -1 unless that is complete and has {@code prefix} and at most nine digits. */
    private static int readLength(ByteBuf input, char prefix) {
        int lineBytes = input.bytesBefore(Math.min(input.readableBytes(), 12), (byte) '\n') + 1;
        String line =
                input.readCharSequence(lineBytes, StandardCharsets.ISO_8859_1).toString();
        return line.matches(".\\d+\r\n") && line.charAt(0) == prefix
                ? Integer.parseInt(line, 1, lineBytes - 2, 10)
                : -1;
    }
}
