package io.shardfence.shard.scrub;

import io.shardfence.protocol.Disputes;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.wire.ScrubDigest;
import io.shardfence.protocol.wire.ScrubMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Compares every voter's answer to one scrub step. */
record ScrubVote(Map<Integer, ScrubMessage> answersByNode) {
    ScrubVote selectNodes(List<Integer> nodes) {
        Map<Integer, ScrubMessage> selected = new TreeMap<>(answersByNode);
        selected.keySet().retainAll(nodes);
        return new ScrubVote(selected);
    }

    /** Returns the nodes whose digests are not {@code expected}. */
    List<Integer> listDifferingNodes(ScrubDigest expected) {
        return answersByNode.entrySet().stream()
                .filter(answer -> !answer.getValue().getDigest().equals(expected))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Every replica may have the same damaged row, so equal digests do not suffice. */
    boolean isClean() {
        return streamDigests().distinct().count() == 1 && streamDigests().allMatch(ScrubVote::isUndamaged);
    }

    /** Returns whether rebuilds have made all replicas copies of one, so that they agree even on a wrong row. */
    boolean hasSingleOrigin() {
        return countOrigins(answer -> true) == 1;
    }

    /** Replicas whose rows end at different cursors have hashed different ranges. A step of their dispute compares them again. */
    boolean hasDifferingDeleteRecords() {
        return hasCommonEnd()
                && answersByNode.values().stream()
                                .map(ScrubMessage::getDeleteRecordHash)
                                .distinct()
                                .count()
                        > 1;
    }

    boolean hasSavedFile() {
        return answersByNode.values().stream().anyMatch(answer -> answer.getSavedRows() || answer.getHasSavedFile());
    }

    /** Returns the digest that ends first, so that every replica has read the rows that it covers. */
    ScrubDigest getShortestDigest() {
        return streamDigests()
                .min(Comparator.comparing((ScrubDigest digest) -> !digest.hasNext())
                        .thenComparing(ScrubDigest::getNext, Disputes.CURSOR_ORDER))
                .orElseThrow();
    }

    /** Returns whether all replicas have read up to the same row, and so have saved the same range. */
    boolean hasCommonEnd() {
        return streamDigests()
                        .map(digest -> List.of(digest.hasNext(), digest.getNext()))
                        .distinct()
                        .count()
                == 1;
    }

    /** Returns the nodes whose replicas may be replaced. Unless every replica has saved its rows, only a damaged row is proof enough. */
    List<Integer> listOutvotedNodes() {
        boolean areRowsSaved = answersByNode.values().stream().allMatch(ScrubMessage::getSavedRows);
        return listWrongNodes().stream()
                .filter(node -> areRowsSaved
                        || !isUndamaged(
                                Objects.requireNonNull(answersByNode.get(node)).getDigest()))
                .toList();
    }

    /** Returns the nodes that differ from the right digest, or none if nothing shows which that is. */
    List<Integer> listWrongNodes() {
        List<ScrubDigest> candidates =
                streamDigests().filter(ScrubVote::isUndamaged).distinct().toList();
        return candidates.stream()
                .filter(digest -> candidates.size() == 1 || hasIndependentMajority(digest))
                .limit(1)
                .flatMap(right -> listDifferingNodes(right).stream())
                .toList();
    }

    private static boolean isUndamaged(ScrubDigest digest) {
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
