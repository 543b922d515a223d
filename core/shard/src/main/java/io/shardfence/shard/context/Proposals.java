package io.shardfence.shard.context;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.UnknownFields;
import io.shardfence.protocol.wire.Result;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.raft.Replica;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A shard leader's entries that are in the log and not yet applied. */
public final class Proposals {
    private final Replica replica;
    private final ArrayDeque<Proposal> unapplied = new ArrayDeque<>();

    public Proposals(Replica replica) {
        this.replica = replica;
    }

    /**
     * Returns false, and never calls {@code listener}, if the replica does not lead or is handing over, or if {@code entry} has an
     * unknown enum value.
     */
    public boolean proposeEntry(ShardEntry.Builder entry, Listener listener) {
        // OperationHandler has refused the writes that have unknown fields.
        ShardEntry known = entry.build();
        ByteString command = known.toByteString();
        if (!known.hasWrites() && UnknownFields.findField(ShardEntry.getDescriptor(), command) != null) {
            known = UnknownFields.discardFields(known);
            command = known.toByteString();
            if (UnknownFields.findField(known) != null) {
                return false;
            }
        }
        Proposal proposal = new Proposal(known, listener);
        return replica.isLeader() && replica.propose(command, proposal) && unapplied.add(proposal);
    }

    /** Returns the entry that {@code context} stands for, or else decodes {@code command}. */
    public static ShardEntry getEntry(ByteString command, @Nullable Object context) {
        return context instanceof Proposal proposal
                ? proposal.entry()
                : Protos.parseAliased(ShardEntry.parser(), command);
    }

    /** Returns the proposal that {@code context} stands for, unless it was abandoned. */
    public @Nullable Proposal takeProposal(@Nullable Object context) {
        return context != null && context == unapplied.peek() ? unapplied.remove() : null;
    }

    public boolean hasUnappliedRequest(long copyId) {
        return unapplied.stream()
                .anyMatch(proposal -> proposal.entry().getCopy().getCopyId() == copyId);
    }

    public boolean hasUnappliedDirective() {
        return unapplied.stream().anyMatch(proposal -> proposal.entry().hasDirective());
    }

    public void abandonAll() {
        while (!unapplied.isEmpty()) {
            unapplied.remove().listener().onLeadershipLost();
        }
    }

    /** The entry is kept so that the leader need not decode it again. */
    public record Proposal(ShardEntry entry, Listener listener) {}

    /** Learns what became of a proposal. */
    public interface Listener {
        Listener NONE = new Listener() {};

        default void onWriteApplied(int index, Result result) {}

        default void onEntryApplied(boolean accepted) {}

        /** The entry may or may not be applied later. */
        default void onLeadershipLost() {}
    }
}
