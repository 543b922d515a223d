package io.shardfence.checker;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A depth-first search for a linearization of one key, with memoization, after Wing, Gong and Lowe.
 *
 * <p>Three rules keep it small without losing a linearization: an enabled read is taken at once; a value is not
 * replaced while a GET of it remains; and of equivalent writes, only the one with the earliest deadline is tried.
 */
final class LinearizationSearch {
    private static final int MAX_STATE_COUNT = 20_000_000;
    private static final int MAX_DESCRIBED_OPERATIONS = 12;

    /** The choices in one search state. {@code taken} is the index of the transition that led to it. */
    private record Frame(int taken, long state, int remainingReadCount, Deque<Integer> choices) {}

    private final Long2ObjectMap<ValueZone> zones;
    /** In the order of invocation. Those not yet taken form a circular doubly linked list through {@link #head}. */
    private final Transition[] transitions;

    private final int head;
    private final int[] next;
    private final int[] previous;
    private final LongSet visitedStates = new LongOpenHashSet();
    private long takenSetHash;
    private int remainingCount;

    LinearizationSearch(List<Operation> operations, Long2ObjectMap<ValueZone> zones) {
        this.zones = zones;
        transitions = operations.stream()
                .filter(Operation::isRelevant)
                .sorted(Comparator.comparingLong(Operation::invokeNs))
                .map(operation -> Transition.create(operation, zones))
                .toArray(Transition[]::new);
        head = transitions.length;
        next = IntStream.rangeClosed(0, head)
                .map(index -> (index + 1) % (head + 1))
                .toArray();
        previous = IntStream.rangeClosed(0, head)
                .map(index -> (index + head) % (head + 1))
                .toArray();
        remainingCount = (int) Arrays.stream(transitions)
                .filter(transition -> !transition.isOptional())
                .count();
    }

    @Nullable
    String findError() {
        Deque<Frame> stack = new ArrayDeque<>();
        stack.push(createFrame(head, Transition.ABSENT, 0));
        int minRemainingCount = Integer.MAX_VALUE;
        String deepestFailure = "";
        while (remainingCount > 0) {
            Frame frame = stack.element();
            if (visitedStates.size() > MAX_STATE_COUNT) {
                return "the search for a linearization is incomplete after " + MAX_STATE_COUNT + " states"
                        + deepestFailure;
            }
            if (!frame.choices().isEmpty()) {
                tryTransition(frame, frame.choices().remove(), stack);
                continue;
            }
            if (remainingCount < minRemainingCount) {
                minRemainingCount = remainingCount;
                deepestFailure = describeFailure(frame);
            }
            if (stack.pop().taken() == head) {
                return "no linearization exists" + deepestFailure;
            }
            restoreTransition(frame.taken());
        }
        return null;
    }

    private void tryTransition(Frame frame, int index, Deque<Frame> stack) {
        Transition transition = transitions[index];
        long state = transition.isReadOnly() ? frame.state() : transition.effect();
        int remainingReadCount =
                frame.remainingReadCount() - (transition.operation().isValueRead() ? 1 : 0);
        if (!transition.isReadOnly() && state > 0) {
            remainingReadCount = zones.get(state).readCount;
        }
        removeTransition(index);
        if (visitedStates.add(HashCommon.murmurHash3(takenSetHash) + state)) {
            stack.push(createFrame(index, state, remainingReadCount));
        } else {
            restoreTransition(index);
        }
    }

    private Frame createFrame(int taken, long state, int remainingReadCount) {
        List<Integer> candidates = findCandidates();
        Deque<Integer> choices = new ArrayDeque<>(2);
        for (int index : candidates) {
            if (transitions[index].isReadOnly() && transitions[index].isEnabled(state)) {
                choices.add(index);
                return new Frame(taken, state, remainingReadCount, choices);
            }
        }
        candidates.sort(Comparator.comparingLong(index -> transitions[index].deadlineNs()));
        for (int index : candidates) {
            Transition transition = transitions[index];
            boolean isRedundant = (transition.isOptional() && transition.effect() == state)
                    || choices.stream().anyMatch(choice -> transitions[choice].isEquivalent(transition));
            if (remainingReadCount == 0 && transition.isEnabled(state) && !isRedundant) {
                choices.add(index);
            }
        }
        return new Frame(taken, state, remainingReadCount, choices);
    }

    /** Returns the remaining transitions that no remaining transition precedes. */
    private List<Integer> findCandidates() {
        List<Integer> candidates = new ArrayList<>();
        long deadlineNs = Long.MAX_VALUE;
        for (int index = next[head];
                index != head && transitions[index].operation().invokeNs() <= deadlineNs;
                index = next[index]) {
            candidates.add(index);
            deadlineNs = Math.min(deadlineNs, transitions[index].deadlineNs());
        }
        return candidates;
    }

    private void removeTransition(int index) {
        next[previous[index]] = next[index];
        previous[next[index]] = previous[index];
        takenSetHash ^= HashCommon.murmurHash3(index + 1L);
        remainingCount -= transitions[index].isOptional() ? 0 : 1;
    }

    private void restoreTransition(int index) {
        next[previous[index]] = index;
        previous[next[index]] = index;
        takenSetHash ^= HashCommon.murmurHash3(index + 1L);
        remainingCount += transitions[index].isOptional() ? 0 : 1;
    }

    private String describeFailure(Frame frame) {
        List<Operation> blocked = findCandidates().stream()
                .map(index -> transitions[index])
                .sorted(Comparator.comparingLong(Transition::deadlineNs))
                .limit(MAX_DESCRIBED_OPERATIONS)
                .map(Transition::operation)
                .toList();
        String last = frame.taken() == head
                ? "the initial absence"
                : transitions[frame.taken()].operation().toString();
        return "; the longest prefix ends with " + last + " and cannot continue with any of " + blocked;
    }
}
