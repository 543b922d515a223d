package io.shardfence.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.LogStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The expected contents of a log store, as an immutable value. */
public record LogModel(Map<Integer, Group> groups) {
    public static final LogModel EMPTY = new LogModel(Map.of());

    private static final int GROUP_COUNT = 4;

    /** Performs one random write on {@code store}, and returns the contents after it. */
    public LogModel performRandomWrite(LogStore store, Random random) {
        // Group 0 is rarely written, so that its entries outlive their segments.
        int id = random.nextInt(60) == 0 ? 0 : 1 + random.nextInt(GROUP_COUNT - 1);
        Group group = groups.getOrDefault(id, new Group(ByteString.EMPTY, 1, List.of()));
        Map<Integer, Group> newGroups = new TreeMap<>(groups);
        int choice = random.nextInt(100);
        int entryCount = group.entries().size();
        if (choice < 78) {
            int keptCount = choice < 72 ? entryCount : random.nextInt(entryCount + 1);
            Entry entry = new Entry(random.nextInt(1_000), createBytes(random));
            store.append(id, group.firstIndex() + keptCount, entry.term(), entry.payload());
            List<Entry> entries = new ArrayList<>(group.entries().subList(0, keptCount));
            entries.add(entry);
            newGroups.put(id, new Group(group.metadata(), group.firstIndex(), entries));
        } else if (choice < 90 && groups.containsKey(id)) {
            int removedCount = random.nextInt(entryCount + 1);
            store.compact(id, group.firstIndex() + removedCount);
            newGroups.put(
                    id,
                    new Group(
                            group.metadata(),
                            group.firstIndex() + removedCount,
                            List.copyOf(group.entries().subList(removedCount, entryCount))));
        } else if (choice < 96) {
            newGroups.put(id, new Group(createBytes(random), group.firstIndex(), group.entries()));
            store.saveMetadata(id, newGroups.get(id).metadata());
        } else if (choice < 98) {
            newGroups.put(id, new Group(group.metadata(), 1 + random.nextInt(500), List.of()));
            store.reset(id, newGroups.get(id).firstIndex());
        } else {
            store.removeGroup(id);
            newGroups.remove(id);
        }
        return new LogModel(newGroups);
    }

    public static LogModel recoverContents(LogStore store) {
        List<LogStore.RecoveredLog> logs = store.recover();
        assertThat(logs.stream().map(LogStore.RecoveredLog::group).toList()).isSorted();
        Map<Integer, Group> groups = new TreeMap<>();
        for (LogStore.RecoveredLog log : logs) {
            List<Entry> entries = new ArrayList<>();
            for (long term : log.terms()) {
                ByteString payload = store.read(log.group(), log.firstIndex() + entries.size());
                assertThat(log.tags()[entries.size()]).isEqualTo(LogStore.getTag(payload));
                entries.add(new Entry(term, payload));
            }
            groups.put(log.group(), new Group(log.metadata(), log.firstIndex(), entries));
        }
        return new LogModel(groups);
    }

    public void assertReadable(LogStore store) {
        groups.forEach((id, group) -> {
            for (int i = 0; i < group.entries().size(); i++) {
                assertThat(store.read(id, group.firstIndex() + i))
                        .isEqualTo(group.entries().get(i).payload());
            }
        });
    }

    /** Starts to read each group from a random entry, and checks the result against the present contents. */
    public void startReads(LogStore store, Random random, AtomicInteger pendingCount) {
        groups.forEach((id, group) -> {
            if (!group.entries().isEmpty()) {
                int skippedCount = random.nextInt(group.entries().size());
                List<ByteString> expected = group.entries().stream()
                        .skip(skippedCount)
                        .map(Entry::payload)
                        .toList();
                long firstIndex = group.firstIndex() + skippedCount;
                assertThat(store.getPayloadByteCount(id, firstIndex, firstIndex + expected.size()))
                        .isEqualTo(expected.stream().mapToLong(ByteString::size).sum());
                pendingCount.incrementAndGet();
                store.readEntries(id, firstIndex, random.nextInt(3_000), payloads -> {
                    assertThat(payloads).isNotEmpty().isEqualTo(expected.subList(0, payloads.size()));
                    pendingCount.decrementAndGet();
                });
            }
        });
    }

    /** Returns whether this equals {@code expected}, apart from compacted entries that are still present. */
    public boolean isRecoveryOf(LogModel expected) {
        return groups.keySet().equals(expected.groups.keySet())
                && groups.keySet().stream().allMatch(id -> groups.get(id).isRecoveryOf(expected.groups.get(id)));
    }

    private static ByteString createBytes(Random random) {
        byte[] bytes = new byte[random.nextInt(random.nextInt(50) == 0 ? 5_000 : 100)];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    record Entry(long term, ByteString payload) {}

    record Group(ByteString metadata, long firstIndex, List<Entry> entries) {
        boolean isRecoveryOf(Group expected) {
            int extraCount = (int) (expected.firstIndex - firstIndex);
            return metadata.equals(expected.metadata)
                    && extraCount >= 0
                    && extraCount <= entries.size()
                    && entries.subList(extraCount, entries.size()).equals(expected.entries);
        }
    }
}
