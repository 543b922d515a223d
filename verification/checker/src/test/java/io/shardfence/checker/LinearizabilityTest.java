package io.shardfence.checker;

import static io.shardfence.checker.OperationResult.FAILED;
import static io.shardfence.checker.OperationResult.NO_MATCH;
import static io.shardfence.checker.OperationResult.OK;
import static io.shardfence.checker.OperationResult.UNKNOWN;
import static io.shardfence.checker.OperationType.DELETE;
import static io.shardfence.checker.OperationType.EXISTS;
import static io.shardfence.checker.OperationType.GET;
import static io.shardfence.checker.OperationType.SET;
import static io.shardfence.checker.OperationType.SET_IF_ABSENT;
import static io.shardfence.checker.OperationType.SET_IF_PRESENT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LinearizabilityTest {
    @Test
    void agreesWithExhaustiveSearchOnRandomHistories() {
        SplittableRandom random = new SplittableRandom(1);
        OperationType[] allTypes = {GET, SET, EXISTS, SET_IF_ABSENT, SET_IF_PRESENT, DELETE};
        int linearizableCount = 0;
        int historyCount = 60_000;
        for (int index = 0; index < historyCount; index++) {
            OperationType[] types = index % 3 == 0 ? Arrays.copyOf(allTypes, 2) : allTypes;
            List<Operation> operations = generateOperations(random, types, 2 + random.nextInt(8), 6, 5);
            if (random.nextBoolean()) {
                alterOperation(random, operations);
            }
            boolean expected = searchExhaustively(
                    operations.stream().filter(Operation::isRelevant).toList(), 0);
            assertThat(Linearizability.findError(operations) == null)
                    .as("%s", operations)
                    .isEqualTo(expected);
            linearizableCount += expected ? 1 : 0;
        }
        assertThat(linearizableCount).isBetween(historyCount / 2, historyCount * 9 / 10);
    }

    @Test
    void writeMustDirectlyFollowItsPreviousValue() {
        List<Operation> start = List.of(new Operation(SET, OK, 1, 1, 2), new Operation(GET, OK, 1, 3, 4));
        Operation watchedWrite = new Operation(SET, OK, 3, 7, 8, 1);

        assertThat(findErrorAfter(start, new Operation(SET, OK, 2, 5, 9), watchedWrite))
                .isNull();
        assertThat(findErrorAfter(start, new Operation(SET, OK, 2, 5, 6), watchedWrite))
                .contains("SET 3 replacing 1");
        assertThat(findErrorAfter(start, new Operation(SET, OK, 2, 5, 9, 1), watchedWrite))
                .isNotNull();
    }

    private static String findErrorAfter(List<Operation> start, Operation... later) {
        List<Operation> operations = new ArrayList<>(start);
        operations.addAll(List.of(later));
        return Linearizability.findError(operations);
    }

    @Test
    void acceptsLongHistoryOfAllTypesWithUnknownWrites() {
        OperationType[] types = {GET, SET, EXISTS, SET_IF_ABSENT, SET_IF_PRESENT, DELETE};
        assertThat(Linearizability.findError(generateOperations(new SplittableRandom(2), types, 20_000, 8, 500)))
                .isNull();
    }

    @Test
    void findsStaleReadAmongThousandsOfConcurrentWrites() {
        OperationType[] types = {GET, SET, SET, SET};
        List<Operation> operations = generateOperations(new SplittableRandom(3), types, 200_000, 4_000, 100);
        assertThat(Linearizability.findError(operations)).isNull();
        Operation firstWrite = operations.stream()
                .filter(operation -> operation.type() == SET && operation.result() == OK)
                .findFirst()
                .orElseThrow();
        operations.add(new Operation(GET, OK, firstWrite.value(), 150_000, 150_001));
        assertThat(Linearizability.findError(operations)).contains("neither before nor after");
    }

    /** Executes operation i at time i, within an interval of up to {@code maxDelay} on each side. */
    private static List<Operation> generateOperations(
            SplittableRandom random, OperationType[] types, int count, int maxDelay, int errorInterval) {
        List<Operation> operations = new ArrayList<>();
        long state = 0;
        for (int time = 1; time <= count; time++) {
            OperationType type = types[random.nextInt(types.length)];
            long value = type.isSet() ? time : state;
            OperationResult result = matchesState(type, state) ? OK : NO_MATCH;
            if (random.nextInt(errorInterval) == 0) {
                result = random.nextBoolean() ? UNKNOWN : FAILED;
            }
            if (matchesState(type, state) && (result == OK || (result == UNKNOWN && random.nextBoolean()))) {
                state = applyEffect(type, value, state);
            }
            operations.add(new Operation(
                    type, result, value, time - random.nextInt(maxDelay), time + random.nextInt(maxDelay)));
        }
        return operations;
    }

    private static void alterOperation(SplittableRandom random, List<Operation> operations) {
        int index = random.nextInt(operations.size());
        Operation old = operations.get(index);
        OperationResult result = List.of(OK, NO_MATCH, UNKNOWN, FAILED).get(random.nextInt(4));
        long value = old.type().isSet() ? old.value() : 1 + random.nextInt(operations.size());
        int shift = random.nextInt(-6, 7);
        operations.set(
                index, new Operation(old.type(), result, value, old.invokeNs() + shift, old.completeNs() + shift));
    }

    private static boolean searchExhaustively(List<Operation> remaining, long state) {
        if (remaining.stream().allMatch(operation -> operation.result() == UNKNOWN)) {
            return true;
        }
        for (int index = 0; index < remaining.size(); index++) {
            Operation operation = remaining.get(index);
            boolean isMinimal = remaining.stream().noneMatch(other -> other.getDeadlineNs() < operation.invokeNs());
            boolean isMatch = matchesState(operation.type(), state);
            boolean isConsistent = operation.result() == NO_MATCH
                    ? !isMatch
                    : isMatch && (!operation.type().isGet() || operation.value() == state);
            if (isMinimal && isConsistent) {
                List<Operation> rest = new ArrayList<>(remaining);
                rest.remove(index);
                if (searchExhaustively(
                        rest, isMatch ? applyEffect(operation.type(), operation.value(), state) : state)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean matchesState(OperationType type, long state) {
        return type == SET || (type == SET_IF_ABSENT) == (state == 0);
    }

    private static long applyEffect(OperationType type, long value, long state) {
        return type.isSet() ? value : type == DELETE ? 0 : state;
    }
}
