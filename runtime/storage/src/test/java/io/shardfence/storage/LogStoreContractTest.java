package io.shardfence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.LogStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogStoreContractTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"fake", "segmented"})
    void crashKeepsPrefixOfWritesThatIncludesEverySyncedOne(String name) {
        Random random = new Random(1);
        try (StoreBinding<LogStore> binding = StoreBinding.createLogBinding(name, directory)) {
            List<LogModel> allowedStates = new ArrayList<>(List.of(LogModel.EMPTY));
            for (int restart = 0; restart < 25; restart++) {
                LogStore store = binding.restart();
                LogModel model = LogModel.recoverContents(store);
                assertThat(allowedStates)
                        .as("states allowed at restart %d", restart)
                        .anyMatch(model::isRecoveryOf);
                allowedStates = new ArrayList<>(List.of(model));
                for (int write = random.nextInt(400); write > 0; write--) {
                    model = model.performRandomWrite(store, random);
                    allowedStates.add(model);
                    int choice = random.nextInt(20);
                    if (choice == 0) {
                        syncLog(binding, store);
                        allowedStates = new ArrayList<>(List.of(model));
                    } else if (choice < 3) {
                        store.sync(() -> {});
                        model.assertReadable(store);
                    }
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "segmented"})
    void callbacksRunInOrderAndNeverWithinTheCall(String name) {
        try (StoreBinding<LogStore> binding = StoreBinding.createLogBinding(name, directory)) {
            LogStore store = binding.restart();
            assertThat(store.recover()).isEmpty();
            List<Integer> calls = new ArrayList<>();
            IntStream.range(0, 100).forEach(call -> {
                if (call % 3 == 1) {
                    store.saveMetadata(1, ByteString.copyFromUtf8("vote " + call));
                }
                store.sync(() -> calls.add(call));
            });
            assertThat(calls).isEmpty();
            binding.waitUntil(() -> calls.size() == 100);
            assertThat(calls).isSorted();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "segmented"})
    void largestLeadershipIdsAndIndexesSurviveRestarts(String name) {
        long[] ids = {(1L << 55) - 1, 1L << 55, 1L << 56, 0x5555_5555_aaaa_aaaaL, Long.MAX_VALUE};
        long firstIndex = Long.MAX_VALUE - 10;
        try (StoreBinding<LogStore> binding = StoreBinding.createLogBinding(name, directory)) {
            LogStore store = binding.restart();
            assertThat(store.recover()).isEmpty();
            store.reset(7, firstIndex);
            for (int offset = 0; offset < ids.length; offset++) {
                store.append(7, firstIndex + offset, ids[offset], ByteString.copyFrom(new byte[] {-1, 2}));
            }
            syncLog(binding, store);

            for (int restart = 0; restart < 2; restart++) {
                var log = binding.restart().recover().get(0);
                assertThat(log.firstIndex()).isEqualTo(firstIndex);
                assertThat(log.terms()).containsExactly(ids);
                assertThat(log.tags()).containsOnly(-1);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "segmented"})
    void largeEntrySurvivesRestart(String name) {
        byte[] bytes = new byte[5 << 20];
        new Random(2).nextBytes(bytes);
        try (StoreBinding<LogStore> binding = StoreBinding.createLogBinding(name, directory)) {
            LogStore store = binding.restart();
            assertThat(store.recover()).isEmpty();
            store.append(7, 1, 3, ByteString.copyFrom(bytes));
            syncLog(binding, store);
            store = binding.restart();
            assertThat(store.recover().get(0).terms()).containsExactly(3);
            assertThat(store.read(7, 1).toByteArray()).isEqualTo(bytes);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "segmented"})
    void asynchronousReadReturnsTheEntriesAsOfItsCall(String name) {
        Random random = new Random(3);
        try (StoreBinding<LogStore> binding = StoreBinding.createLogBinding(name, directory)) {
            LogStore store = binding.restart();
            LogModel model = LogModel.recoverContents(store);
            AtomicInteger pendingCount = new AtomicInteger();
            for (int write = 0; write < 3_000; write++) {
                model = model.performRandomWrite(store, random);
                if (random.nextInt(10) == 0) {
                    model.startReads(store, random, pendingCount);
                    store.sync(() -> {});
                } else if (random.nextInt(100) == 0) {
                    syncLog(binding, store);
                }
            }
            binding.waitUntil(() -> pendingCount.get() == 0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fake", "segmented"})
    void compactingTheExcessEntriesBringsTheStoreWithinItsBudget(String name) {
        ByteString payload = ByteString.copyFrom(new byte[500]);
        try (StoreBinding<LogStore> binding = StoreBinding.createLogBinding(name, directory)) {
            LogStore store = binding.restart();
            assertThat(store.recover()).isEmpty();
            for (int index = 1; index <= 10; index++) {
                store.append(1, index, 1, payload);
                store.append(2, index, 1, payload);
            }
            assertThat(store.findLastExcessIndex(1, store.getByteCount())).isZero();
            assertThat(store.findLastExcessIndex(2, 0)).isEqualTo(10);

            for (int group = 1; group <= 2; group++) {
                assertThat(store.findLastExcessIndex(group, 5_000)).isBetween(5L, 6L);
                store.compact(group, store.findLastExcessIndex(group, 5_000) + 1);
            }
            syncLog(binding, store);

            assertThat(store.getByteCount()).isBetween(4_000L, 7_500L);
        }
    }

    private static void syncLog(StoreBinding<LogStore> binding, LogStore store) {
        boolean[] durable = {false};
        store.sync(() -> durable[0] = true);
        binding.waitUntil(() -> durable[0]);
    }
}
