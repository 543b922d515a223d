package io.shardfence.shard;

import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.ScrubDigest;
import io.shardfence.protocol.wire.ScrubMessage;
import io.shardfence.shard.state.ScrubScan;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Compares every voter's answer to one scrub step. */
record ScrubVote(Map<Integer, ScrubMessage> answersByNode) {
    /** A rebuild may have given a row with a wrong position to every replica, so equal digests do not suffice. */
    boolean isClean() {
        return streamDigests().distinct().count() == 1 && streamDigests().allMatch(ScrubVote::hasValidPositions);
    }

    /** Returns the digest that ends first, so that every replica has read the rows that it covers. */
    ScrubDigest getShortestDigest() {
        return streamDigests()
                .min(Comparator.comparing((ScrubDigest digest) -> !digest.hasNext())
                        .thenComparing(ScrubDigest::getNext, ScrubScan.CURSOR_ORDER))
                .orElseThrow();
    }

    /** Returns the nodes whose replicas may be replaced, which is none unless every replica has saved its rows. */
    List<Integer> listOutvotedNodes() {
        if (!answersByNode.values().stream().allMatch(ScrubMessage::getSavedRows)) {
            return List.of();
        }
        return streamDigests()
                .filter(ScrubVote::hasValidPositions)
                .filter(this::hasIndependentMajority)
                .limit(1)
                .flatMap(majority -> answersByNode.entrySet().stream()
                        .filter(answer -> !answer.getValue().getDigest().equals(majority)))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static boolean hasValidPositions(ScrubDigest digest) {
        return digest.getDamagedRowCount() == 0;
    }

    private boolean hasIndependentMajority(ScrubDigest digest) {
        Predicate<ScrubMessage> agrees = answer -> answer.getDigest().equals(digest);
        return streamDigests().filter(digest::equals).count() >= Groups.getQuorumSize(answersByNode.size())
                && countOrigins(agrees) > countOrigins(agrees.negate());
    }

    private long countOrigins(Predicate<ScrubMessage> filter) {
        return answersByNode.values().stream()
                .filter(filter)
                .map(ScrubMessage::getOriginNode)
                .distinct()
                .count();
    }

    private Stream<ScrubDigest> streamDigests() {
        return answersByNode.values().stream().map(ScrubMessage::getDigest);
    }
}
