package io.shardfence.simulator.workload;

import io.shardfence.protocol.wire.CopyRecord;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads every shard's chunks at the trigger of a stop's OK, and snapshots the shards in the order most likely to show a
 * gap or an overlap: one side of the latest move first, and its other side last.
 */
final class Backup {
    private static final long TIMEOUT_MS = 2_000;

    private final OperatorClient operator;
    private final Deque<Integer> remainingShards;
    private final Runnable onDone;

    private Backup(OperatorClient operator, Deque<Integer> shards, Runnable onDone) {
        this.operator = operator;
        this.remainingShards = shards;
        this.onDone = onDone;
    }

    static void run(
            OperatorClient operator,
            int shardCount,
            List<CopyRecord> committedMoves,
            boolean isDonorFirst,
            Runnable onDone) {
        Deque<Integer> shards =
                IntStream.range(0, shardCount).boxed().collect(Collectors.toCollection(ArrayDeque::new));
        shards.forEach(shard -> operator.readShardChunks(shard, TIMEOUT_MS));
        if (!committedMoves.isEmpty()) {
            CopyRecord move = committedMoves.get(committedMoves.size() - 1);
            shards.removeAll(List.of(move.getDonor(), move.getRecipient()));
            shards.addFirst(isDonorFirst ? move.getDonor() : move.getRecipient());
            shards.addLast(isDonorFirst ? move.getRecipient() : move.getDonor());
        }
        new Backup(operator, shards, onDone).takeNextSnapshot();
    }

    private void takeNextSnapshot() {
        int shard = remainingShards.remove();
        operator.takeSnapshot(shard, TIMEOUT_MS, isComplete -> {
            operator.readShardChunks(shard, TIMEOUT_MS);
            if (isComplete && !remainingShards.isEmpty()) {
                takeNextSnapshot();
            } else {
                onDone.run();
            }
        });
    }
}
