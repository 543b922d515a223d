package io.shardfence.api.salvage;

import io.shardfence.api.salvage.Salvage.ReplicaReader;
import io.shardfence.protocol.wire.SalvagePage;
import io.shardfence.protocol.wire.SalvageRows;
import io.shardfence.protocol.wire.ShardQueryReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/** Orders the replicas of a shard, and proves, if it can, that the first has every write that was acknowledged before. */
public final class SalvageSources {
    private static final long PROBE_INTERVAL_MS = 20;

    private final Map<String, ReplicaReader> readersByNode;
    private final int voterCount;
    /** The latest answer of each replica that has answered every probe. */
    private final Map<String, SalvagePage> answersByNode = new LinkedHashMap<>();
    /** The first answer in which each recovered replica has reported the end of its log. */
    private final Map<String, SalvagePage> logEndsByNode = new HashMap<>();

    /** {@code readersByNode} has every node that may be a member. At least {@code voterCount} of them are voters. */
    public SalvageSources(Map<String, ReplicaReader> readersByNode, int voterCount) {
        this.readersByNode = readersByNode;
        this.voterCount = voterCount;
    }

    /** Waits up to {@code catchUpTimeout} for the proof, because a live shard has always entries that are not yet applied. */
    public void probeReplicas(Duration catchUpTimeout) throws InterruptedException {
        sendProbes(readersByNode.keySet());
        long startNs = System.nanoTime();
        while (!answersByNode.isEmpty() && !isCurrent() && System.nanoTime() - startNs < catchUpTimeout.toNanos()) {
            Thread.sleep(PROBE_INTERVAL_MS);
            sendProbes(answersByNode.keySet());
        }
    }

    /** Returns the replicas that answer, descending by applied index, and those of a lost history last. */
    public List<ReplicaReader> listReaders() {
        return sortAnswers().stream().map(answer -> getReader(answer.getKey())).toList();
    }

    /** Returns the map version of the first replica, or 0 if none answers. */
    public long getMapVersion() {
        return answersByNode.isEmpty() ? 0 : sortAnswers().get(0).getValue().getMapVersion();
    }

    /** Returns a test for the pages that may lack writes which the first replica has. */
    Predicate<SalvagePage> createOlderPageFilter() {
        if (answersByNode.isEmpty()) {
            return page -> true;
        }
        SalvagePage newest = sortAnswers().get(0).getValue();
        long requiredIndex = newest.hasLastRowChangeIndex() ? newest.getLastRowChangeIndex() : newest.getAppliedIndex();
        return page -> page.getAppliedIndex() < requiredIndex || ReplicaHistories.haveDiverged(page, newest);
    }

    /** Returns why the first replica may lack acknowledged writes, or nothing if it has them all. */
    public List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        for (String node : readersByNode.keySet()) {
            SalvagePage answer = answersByNode.get(node);
            if (answer == null) {
                warnings.add("the replica on " + node + " does not answer, and may have later or more rows");
            } else if (answer.getReplayingLog()) {
                warnings.add(node + " has not applied its log since its start, so the last writes may be missing");
            }
        }
        if (!isHistoryDecided()) {
            warnings.add(
                    "the replicas hold different histories after a restore of volumes or recover --trust-disks, and no majority shows which has won");
        }
        return isCurrent() ? List.of() : warnings;
    }

    /** An acknowledged write was applied by some replica, and is in the logs of a majority. Either fact can bound its index. */
    private boolean isCurrent() {
        if (answersByNode.isEmpty() || !isHistoryDecided()) {
            return false;
        } else if (answersByNode.size() == readersByNode.size()
                && answersByNode.values().stream().noneMatch(SalvagePage::getReplayingLog)) {
            return true;
        }
        SalvagePage newest = sortAnswers().get(0).getValue();
        long coveredLogCount = logEndsByNode.values().stream()
                .filter(logEnd -> logEnd.getLastLogIndex() <= newest.getAppliedIndex()
                        && logEnd.getLastLogLeadershipId() <= newest.getAppliedLeadershipId())
                .count();
        return readersByNode.size() - coveredLogCount <= voterCount / 2;
    }

    private boolean isHistoryDecided() {
        return answersByNode.isEmpty()
                || getHistories().hasWon(sortAnswers().get(0).getValue());
    }

    private ReplicaHistories getHistories() {
        return new ReplicaHistories(answersByNode.values(), readersByNode.size());
    }

    private void sendProbes(Collection<String> nodes) {
        Map<String, CompletableFuture<ShardQueryReply>> replies = new LinkedHashMap<>();
        for (String node : nodes) {
            replies.put(node, getReader(node).readPage(SalvageRows.getDefaultInstance()));
        }
        replies.forEach((node, reply) -> {
            try {
                SalvagePage answer = reply.join().getSalvage();
                answersByNode.put(node, answer);
                if (!answer.getReplayingLog() && answer.hasLastLogIndex()) {
                    logEndsByNode.putIfAbsent(node, answer);
                }
            } catch (CompletionException e) {
                answersByNode.remove(node);
            }
        });
    }

    private List<Map.Entry<String, SalvagePage>> sortAnswers() {
        return answersByNode.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparing(getHistories()::hasLost)
                        .thenComparing(getHistories()::hasProbablyLost)
                        .thenComparingLong(answer -> -answer.getAppliedIndex())))
                .toList();
    }

    private ReplicaReader getReader(String node) {
        return Objects.requireNonNull(readersByNode.get(node));
    }
}
