package io.shardfence.routing;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.OperationKind;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Groups the unconditional SETs of one key that overlap in time, for {@code Operation.chain_start}. */
final class SetChains {
    private final Map<ByteString, Chain> chains = new LinkedHashMap<>();

    /** It ends when none of its SETs is pending. */
    static final class Chain {
        private long firstSequence;
        private long lastSequence;
        private long maxAppliedSequence;
        private int pendingCount;
        private @Nullable PendingOperation lastAccepted;
    }

    static long getChainStart(PendingOperation operation) {
        Chain chain = operation.chain;
        return chain == null || chain.firstSequence == operation.sequence ? 0 : chain.firstSequence;
    }

    static boolean hasSuccessor(PendingOperation operation) {
        return operation.chain != null && operation.chain.lastSequence > operation.sequence;
    }

    /** Returns the sequence of the latest started SET of the chain, or 0 if there is no chain. */
    static long getLastSequence(PendingOperation operation) {
        return operation.chain == null ? 0 : operation.chain.lastSequence;
    }

    /** Returns whether a later SET of the chain was applied, so that {@code operation} counts as applied just before it. */
    static boolean isSuperseded(PendingOperation operation) {
        return operation.chain != null && operation.chain.maxAppliedSequence > operation.sequence;
    }

    static void onApplied(PendingOperation operation) {
        if (operation.chain != null) {
            operation.chain.maxAppliedSequence = Math.max(operation.chain.maxAppliedSequence, operation.sequence);
        }
    }

    static void onAccepted(PendingOperation operation) {
        if (operation.chain != null) {
            operation.chain.lastAccepted = operation;
        }
    }

    /** The SETs of a chain must get their sequences in the order in which they were accepted. */
    static void onStarted(PendingOperation operation) {
        Chain chain = operation.chain;
        if (chain != null) {
            chain.firstSequence = chain.firstSequence == 0 ? operation.sequence : chain.firstSequence;
            chain.lastSequence = operation.sequence;
        }
    }

    /** Returns the SET that {@code operation} must not overtake, if there is one. */
    @Nullable
    PendingOperation addOperation(PendingOperation operation) {
        if (operation.kind != OperationKind.OPERATION_KIND_SET) {
            return null;
        }
        Chain chain = chains.computeIfAbsent(operation.key, key -> new Chain());
        chain.pendingCount++;
        operation.chain = chain;
        return chain.lastAccepted;
    }

    void removeOperation(PendingOperation operation) {
        if (operation.chain != null && --operation.chain.pendingCount == 0) {
            chains.remove(operation.key);
        }
    }
}
