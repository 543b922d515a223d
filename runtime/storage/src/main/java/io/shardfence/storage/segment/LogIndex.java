package io.shardfence.storage.segment;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.env.LogStore;
import java.util.Map;
import java.util.TreeMap;

/** The in-memory state of the log. A running store and recovery change it through the same method. */
final class LogIndex {
    final SegmentList segments = new SegmentList();
    final Map<Integer, GroupLog> groups = new TreeMap<>();

    void applyRecord(LogRecord record, long location) {
        applyRecord(record, location, record.getSize());
    }

    /** The payload of an entry may be cut to its first byte. {@code size} is that of the whole record. */
    void applyRecord(LogRecord record, long location, int size) {
        switch (record.type()) {
            case APPEND, RELOCATE -> {
                GroupLog group = getGroup(record.group());
                if (record.type() == LogRecord.Type.APPEND) {
                    group.setNextIndex(record.index() + 1);
                }
                group.setEntry(record.index(), record.term(), LogStore.getTag(record.payload()), location, size);
            }
            case SAVE_METADATA -> setMetadata(getGroup(record.group()), record);
            case RESET -> getGroup(record.group()).reset(record.index());
            case COMPACT -> getGroup(record.group()).compact(record.index());
            case REMOVE_GROUP -> {
                getGroup(record.group()).reset(1);
                groups.remove(record.group());
            }
            case DECLARE_GROUP -> declareGroup(record);
            case BEGIN_BATCH, END_SEGMENT -> {}
        }
    }

    private void declareGroup(LogRecord record) {
        if (!groups.containsKey(record.group())) {
            GroupLog group = getGroup(record.group());
            group.reset(record.index());
            group.setNextIndex(record.term());
            setMetadata(group, record);
        }
    }

    /** Copies the payload, which during recovery aliases a whole segment. */
    private static void setMetadata(GroupLog group, LogRecord record) {
        group.metadata = ByteString.copyFrom(record.payload().asReadOnlyByteBuffer());
    }

    private GroupLog getGroup(int id) {
        GroupLog group = groups.get(id);
        if (group == null) {
            group = new GroupLog(segments);
            groups.put(id, group);
        }
        return group;
    }
}
