package io.shardfence.server.resp;

import java.util.function.Consumer;

/** A parsed command that has not been fully started. Later commands of its connection wait for it. */
interface Execution {
    /** Starts as much as {@code window} allows. Returns true once the next command may start. */
    boolean startOperations(OperationWindow window, Consumer<Reply> onReply);

    record Immediate(Reply reply) implements Execution, ParsedCommand {
        @Override
        public Execution createExecution() {
            return this;
        }

        @Override
        public boolean startOperations(OperationWindow window, Consumer<Reply> onReply) {
            onReply.accept(reply);
            return true;
        }
    }

    static Immediate createImmediate(Reply reply) {
        return new Immediate(reply);
    }

    static Immediate createError(String text) {
        return createImmediate(Reply.createError(text));
    }
}
