package io.shardfence.coordinator.state;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.Command;
import io.shardfence.protocol.wire.ShardStatus;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks whether a job may begin, and divides a reshard into copies. It changes nothing, so dry runs use it too. */
public final class JobPlanner {
    private static final int MAX_ACTIVE_JOB_COUNT = 64;
    private static final int MAX_RULE_COUNT = 1024;
    /** These two bound the heap that a reshard takes, and the size of its directives and of its commit. */
    private static final int MAX_COPY_COUNT = 200_000;

    private static final int MAX_RANGE_COUNT = 2_000_000;

    private final ClusterState state;
    private final boolean reservesRules;

    public JobPlanner(ClusterState state) {
        this(state, true);
    }

    /** See {@code CoordinatorAction.reserves_rules}. */
    JobPlanner(ClusterState state, boolean reservesRules) {
        this.state = state;
        this.reservesRules = reservesRules;
    }

    /** Returns the initial throttle of the reshard or drain {@code command}, or 0 for none. */
    public static long getBytesPerSecond(Command command) {
        return command.hasDrain()
                ? command.getDrain().getBytesPerSecond()
                : command.getReshard().getBytesPerSecond();
    }

    /** Returns the latency budget that the job {@code command} has in place of the cluster's. */
    public static OptionalLong findLatencyBudgetUs(Command command) {
        if (command.getChangeNode().hasLatencyBudgetUs()) {
            return OptionalLong.of(command.getChangeNode().getLatencyBudgetUs());
        }
        if (command.getDrain().hasLatencyBudgetUs()) {
            return OptionalLong.of(command.getDrain().getLatencyBudgetUs());
        }
        return command.getReshard().hasLatencyBudgetUs()
                ? OptionalLong.of(command.getReshard().getLatencyBudgetUs())
                : OptionalLong.empty();
    }

    /** Plans a reshard or drain whose syntax is valid. */
    public JobPlan planJob(Command command) {
        List<Integer> shards = command.hasDrain()
                ? List.of(command.getDrain().getShard())
                : List.copyOf(new TreeSet<>(command.getReshard().getToList()));
        int shardCount = state.getTopology().getShardsCount();
        for (int shard : shards) {
            if (shard >= shardCount) {
                return JobPlan.createRefusal(Outcomes.createInvalid(
                        "shard " + shard + " does not exist: the shards are 0 to " + (shardCount - 1)));
            }
        }
        if (state.jobs.getActive().size() >= MAX_ACTIVE_JOB_COUNT) {
            return rejectPlan("there are already " + MAX_ACTIVE_JOB_COUNT + " active jobs, which is the limit");
        }
        return command.hasDrain()
                ? planDrain(shards.get(0))
                : planReshard(command.getReshard().getRange(), shards);
    }

    private JobPlan planDrain(int shard) {
        if (state.membership.getStatus(shard) != ShardStatus.SHARD_STATUS_ACTIVE) {
            return rejectStatus(shard);
        }
        if (state.membership.getActiveShards().size() == 1) {
            return rejectPlan("shard " + shard + " is the only active shard");
        }
        for (ActiveJob job : state.jobs.getActive()) {
            if (job.job.getToList().contains(shard) || state.map.ownsAnyChunk(shard, job.getChunks())) {
                return rejectPlan("shard " + shard + " takes part in job " + job.getId());
            }
        }
        return new JobPlan(null, ChunkRange.getDefaultInstance(), List.of());
    }

    private JobPlan planReshard(String range, List<Integer> targets) {
        ChunkRange chunks = PositionRange.parse(range).orElseThrow().getChunks(state.map.getSpace());
        if (chunks.getStart() == chunks.getEnd()) {
            return JobPlan.createRefusal(Outcomes.createInvalid("no chunk starts in range " + range));
        }
        for (int target : targets) {
            ShardStatus status = state.membership.getStatus(target);
            if (status == ShardStatus.SHARD_STATUS_DRAINING || status == ShardStatus.SHARD_STATUS_RETIRED) {
                return rejectStatus(target);
            }
        }
        for (ActiveJob job : state.jobs.getActive()) {
            if (job.isDrain() && state.map.ownsAnyChunk(job.getShard(), chunks)) {
                return rejectPlan("range " + range + " has chunks of shard " + job.getShard() + ", which job "
                        + job.getId() + " drains");
            }
        }
        ActiveJob overlapping = state.jobs.findReservation(chunks.getStart(), chunks.getEnd());
        if (overlapping != null) {
            return rejectPlan("range " + range + " overlaps job " + overlapping.getId());
        }
        int ruleCount = state.placementRules.getRules().size();
        if (ruleCount + (reservesRules ? countAddedRules(chunks) : 1) > MAX_RULE_COUNT) {
            return rejectPlan("there are already " + ruleCount
                    + " placement rules, and this and the active reshards could exceed the limit of " + MAX_RULE_COUNT
                    + "; remove one first");
        }
        return divideRange(chunks, targets);
    }

    /** Returns an upper bound on the rules that the active reshards and one of {@code chunks} add. */
    private int countAddedRules(ChunkRange chunks) {
        return Stream.concat(
                        Stream.of(chunks),
                        state.jobs.getActive().stream()
                                .filter(job -> job.job.getKind().equals(ActiveJob.RESHARD))
                                .map(ActiveJob::getChunks))
                .mapToInt(range -> state.placementRules.splitsRule(range) ? 2 : 1)
                .sum();
    }

    /** Gives each target one contiguous slice, and the slices equal sizes. */
    private JobPlan divideRange(ChunkRange chunks, List<Integer> targets) {
        long chunkCount = (long) chunks.getEnd() - chunks.getStart();
        List<List<JobPlan.Transfer>> slices = new ArrayList<>();
        long copyCount = 0;
        long rangeCount = 0;
        for (int index = 0; index < targets.size(); index++) {
            int start = chunks.getStart() + (int) (chunkCount * index / targets.size());
            int end = chunks.getStart() + (int) (chunkCount * (index + 1) / targets.size());
            List<JobPlan.Transfer> slice = planSlice(start, end, targets.get(index));
            slices.add(slice);
            copyCount += slice.size();
            rangeCount += slice.stream()
                    .mapToLong(transfer -> transfer.bounds().size() / 2)
                    .sum();
            if (copyCount > MAX_COPY_COUNT || rangeCount > MAX_RANGE_COUNT) {
                return rejectPlan("the job needs more than " + MAX_COPY_COUNT + " copies or " + MAX_RANGE_COUNT
                        + " runs of chunks; reshard a smaller range at a time");
            }
        }
        return new JobPlan(null, chunks, interleaveTransfers(slices));
    }

    private List<JobPlan.Transfer> planSlice(int start, int end, int recipient) {
        Int2ObjectLinkedOpenHashMap<JobPlan.Transfer> transfers = new Int2ObjectLinkedOpenHashMap<>();
        state.map.forEachRun(start, end, (runStart, runEnd, owner) -> {
            if (owner != recipient) {
                IntList bounds = transfers
                        .computeIfAbsent(owner, donor -> new JobPlan.Transfer(owner, recipient, new IntArrayList()))
                        .bounds();
                bounds.add(runStart);
                bounds.add(runEnd);
            }
        });
        return List.copyOf(transfers.values());
    }

    /** Copies start in this order, so that the first slots go to all recipients. */
    private static List<JobPlan.Transfer> interleaveTransfers(List<List<JobPlan.Transfer>> slices) {
        List<JobPlan.Transfer> transfers = new ArrayList<>();
        int maxSize = slices.stream().mapToInt(List::size).max().orElse(0);
        for (int index = 0; index < maxSize; index++) {
            for (List<JobPlan.Transfer> slice : slices) {
                if (index < slice.size()) {
                    transfers.add(slice.get(index));
                }
            }
        }
        return transfers;
    }

    private JobPlan rejectStatus(int shard) {
        String status = state.membership.getStatus(shard).name().substring("SHARD_STATUS_".length());
        return rejectPlan("shard " + shard + " is " + status.toLowerCase(Locale.ROOT));
    }

    private static JobPlan rejectPlan(String reason) {
        return JobPlan.createRefusal(Outcomes.createRejected(reason));
    }
}
