package io.shardfence.raft;

import io.shardfence.protocol.wire.RaftMembership;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica whose log names it as the only voter from recovering alone, in a group that can grow. Its disk may be from
 * before the growth, so it treats the nodes that may have joined as voters. See journal/bug-core-3.md.
 */
final class SoleVoterCheck {
    /** How long after a restart it listens for peers of which neither its log nor its owner knows. */
    private static final long LISTEN_MS = 1_500;

    private final HostContext host;
    private @Nullable Supplier<Set<Integer>> possibleVoters;

    SoleVoterCheck(HostContext host) {
        this.host = host;
    }

    void setPossibleVoters(Supplier<Set<Integer>> supplier) {
        possibleVoters = supplier;
    }

    /** Returns the nodes that may be voters by now, or nothing if {@code membership} has another voter who would know. */
    Set<Integer> listPossibleVoters(RaftMembership membership) {
        Set<Integer> nodes = new TreeSet<>();
        if (possibleVoters != null && membership.getVotersList().equals(List.of(host.nodeId))) {
            nodes.add(host.nodeId);
            nodes.addAll(membership.getLearnersList());
            nodes.addAll(possibleVoters.get());
        }
        return nodes;
    }

    /** A founder, whose {@code lastIndex} is 1, does not listen. */
    boolean allowsRecovery(RaftMembership membership, long lastIndex, Set<Integer> answeredNodes) {
        Set<Integer> nodes = listPossibleVoters(membership);
        RaftMembership possible =
                RaftMembership.newBuilder().addAllVoters(nodes).build();
        return nodes.isEmpty()
                || ((lastIndex <= 1 || host.getUptimeMs() >= LISTEN_MS)
                        && host.options
                                .recoveryRules()
                                .hasEnoughAnswers(host.nodeId, List.of(possible), answeredNodes));
    }
}
