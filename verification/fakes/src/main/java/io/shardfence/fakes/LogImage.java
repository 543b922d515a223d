package io.shardfence.fakes;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.env.LogStore.RecoveredLog;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The logs of all groups after some sequence of writes. */
final class LogImage {
    private static final int HEADER_BYTES = 29;

    private final Int2ObjectOpenHashMap<GroupLog> groups = new Int2ObjectOpenHashMap<>();
    private long endPosition;

    LogImage copy() {
        LogImage copy = new LogImage();
        copy.endPosition = endPosition;
        groups.forEach((group, log) -> {
            GroupLog target = copy.getLog(group);
            target.metadata = log.metadata;
            target.firstIndex = log.firstIndex;
            target.entries.addAll(log.entries);
        });
        return copy;
    }

    List<RecoveredLog> listLogs() {
        return groups.keySet()
                .intStream()
                .sorted()
                .mapToObj(group -> {
                    GroupLog log = getLog(group);
                    long[] terms = log.entries.stream().mapToLong(Entry::term).toArray();
                    byte[] tags = new byte[terms.length];
                    for (int slot = 0; slot < tags.length; slot++) {
                        tags[slot] = LogStore.getTag(log.entries.get(slot).payload());
                    }
                    return new RecoveredLog(group, log.metadata, log.firstIndex, terms, tags);
                })
                .toList();
    }

    void append(int group, long index, long term, ByteString payload) {
        GroupLog log = getLog(group);
        checkIndex(group, log, index, log.getNextIndex());
        log.entries.subList((int) (index - log.firstIndex), log.entries.size()).clear();
        log.entries.add(new Entry(term, payload, endPosition));
        endPosition += HEADER_BYTES + payload.size();
    }

    void saveMetadata(int group, ByteString metadata) {
        getLog(group).metadata = metadata;
    }

    void reset(int group, long nextIndex) {
        GroupLog log = getLog(group);
        log.entries.clear();
        log.firstIndex = nextIndex;
    }

    void compact(int group, long firstIndex) {
        GroupLog log = groups.get(group);
        if (log != null && firstIndex > log.firstIndex) {
            int count = (int) Math.min(firstIndex - log.firstIndex, log.entries.size());
            log.entries.subList(0, count).clear();
            log.firstIndex += count;
        }
    }

    void removeGroup(int group) {
        groups.remove(group);
    }

    ByteString read(int group, long index) {
        GroupLog log = groups.containsKey(group) ? getLog(group) : new GroupLog();
        checkIndex(group, log, index, log.getNextIndex() - 1);
        return log.entries.get((int) (index - log.firstIndex)).payload();
    }

    List<ByteString> readEntries(int group, long firstIndex, int maxBytes) {
        List<ByteString> payloads = new ArrayList<>();
        long byteCount = 0;
        do {
            ByteString payload = read(group, firstIndex + payloads.size());
            payloads.add(payload);
            byteCount += HEADER_BYTES + payload.size();
        } while (byteCount < maxBytes
                && firstIndex + payloads.size() < getLog(group).getNextIndex());
        return payloads;
    }

    long getByteCount() {
        return groups.values().stream()
                .filter(log -> !log.entries.isEmpty())
                .mapToLong(log -> endPosition - log.entries.get(0).position())
                .max()
                .orElse(0);
    }

    long findLastExcessIndex(int group, long byteCount) {
        GroupLog log = groups.containsKey(group) ? getLog(group) : new GroupLog();
        int count = 0;
        while (count < log.entries.size()
                && endPosition - log.entries.get(count).position() > byteCount) {
            count++;
        }
        return count == 0 ? 0 : log.firstIndex + count - 1;
    }

    private GroupLog getLog(int group) {
        return groups.computeIfAbsent(group, (int unused) -> new GroupLog());
    }

    private static void checkIndex(int group, GroupLog log, long index, long maxIndex) {
        if (index < log.firstIndex || index > maxIndex) {
            throw new IllegalArgumentException(
                    "index " + index + " of group " + group + " is outside " + log.firstIndex + ".." + maxIndex);
        }
    }

    private record Entry(long term, ByteString payload, long position) {}

    private static final class GroupLog {
        private final List<Entry> entries = new ArrayList<>();
        private ByteString metadata = ByteString.EMPTY;
        private long firstIndex = 1;

        long getNextIndex() {
            return firstIndex + entries.size();
        }
    }
}
