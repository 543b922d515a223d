package io.shardfence.coordinator.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.HistoryPage;
import io.shardfence.protocol.wire.HistoryReply;
import io.shardfence.protocol.wire.OwnershipChange;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Every ownership change, stored in pages so that a large job's commit takes few writes. */
public final class OwnershipHistory {
    private static final int PAGE_CHANGE_COUNT = 4096;
    private static final Pattern CURSOR = Pattern.compile("(\\d{1,18})-(\\d{1,9})");

    private final KeyValueStore store;
    private final int initialChunkCount;

    OwnershipHistory(KeyValueStore store, Topology topology) {
        this.store = store;
        initialChunkCount = topology.getChunkCount() >> topology.getSplitCount();
    }

    public static boolean isValidCursor(String cursor) {
        return cursor.isEmpty() || CURSOR.matcher(cursor).matches();
    }

    /** Lists changes from {@code cursor}, or from the first version above {@code afterVersion} if it is empty. */
    public HistoryReply listChanges(long afterVersion, String cursor, int limit) {
        Matcher matcher = CURSOR.matcher(cursor);
        boolean resumes = matcher.matches();
        long firstVersion = resumes ? Long.parseLong(matcher.group(1)) : afterVersion + 1;
        int firstOrdinal = resumes ? Integer.parseInt(matcher.group(2)) : 0;
        HistoryReply.Builder reply = HistoryReply.newBuilder();
        store.scan(
                StoreKeys.HISTORY.createKey(firstVersion, firstOrdinal / PAGE_CHANGE_COUNT),
                StoreKeys.HISTORY.createEndKey(),
                (key, value) -> {
                    long version = StoreKeys.readNumber(key, 0);
                    int pageOrdinal = (int) StoreKeys.readNumber(key, 1) * PAGE_CHANGE_COUNT;
                    HistoryPage page = Protos.parse(HistoryPage.parser(), value);
                    int firstIndex = version == firstVersion ? Math.max(0, firstOrdinal - pageOrdinal) : 0;
                    for (int index = firstIndex; index < page.getDonorsCount(); index++) {
                        if (reply.getChangesCount() == limit) {
                            reply.setNext(version + "-" + (pageOrdinal + index));
                            return false;
                        }
                        reply.addChanges(describeChange(version, page, index));
                    }
                    return true;
                });
        return reply.build();
    }

    void append(long mapVersion, long timeUs, int splitCount, List<Copy> moves) {
        List<HistoryPage.Builder> pages = new ArrayList<>();
        int ordinal = 0;
        for (Copy copy : moves) {
            for (int index = 0; index < copy.getRangeCount(); index++) {
                if (ordinal++ % PAGE_CHANGE_COUNT == 0) {
                    pages.add(HistoryPage.newBuilder()
                            .setTimeUs(timeUs)
                            .setJob(copy.getJob())
                            .setSplitCount(splitCount));
                }
                pages.get(pages.size() - 1)
                        .addStartChunks(copy.getRangeStart(index))
                        .addEndChunks(copy.getRangeEnd(index))
                        .addDonors(copy.getDonor())
                        .addRecipients(copy.getRecipient());
            }
        }
        for (int index = 0; index < pages.size(); index++) {
            store.put(
                    StoreKeys.HISTORY.createKey(mapVersion, index),
                    pages.get(index).build().toByteArray());
        }
    }

    private OwnershipChange describeChange(long mapVersion, HistoryPage page, int index) {
        ChunkSpace space = new ChunkSpace(initialChunkCount << page.getSplitCount());
        OwnershipChange.Builder change = OwnershipChange.newBuilder()
                .setMapVersion(mapVersion)
                .setTimeUs(page.getTimeUs())
                .setStart(space.getFirstPosition(page.getStartChunks(index)))
                .setEnd(space.getLastPosition(page.getEndChunks(index) - 1))
                .setFrom(page.getDonors(index))
                .setTo(page.getRecipients(index));
        return page.getJob().isEmpty()
                ? change.build()
                : change.setJob(page.getJob()).build();
    }
}
