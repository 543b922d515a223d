package io.shardfence.coordinator.state;

import io.shardfence.protocol.Decisions;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.env.KeyValueStore;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.Decision;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last {@link Decision} of every leadership. Decisions are the changes of a move, of the placement and of a restore,
 * and every stop, start and abort. See journal/decisions/rollback-guard.md.
 */
public final class DecisionHistory {
    /** A list is built from the shard's last report, which rarely lags by more leaderships. */
    private static final int RECENT_COUNT = 3;

    private final KeyValueStore store;
    private final List<Decision> recent;
    /** By leadership id. An idle shard reports the same old decision every second. */
    private final Long2ObjectLinkedOpenHashMap<Decision> cachedDecisions = new Long2ObjectLinkedOpenHashMap<>();

    private Decision entry = Decision.getDefaultInstance();

    DecisionHistory(KeyValueStore store, CoordinatorCheckpoint checkpoint) {
        this.store = store;
        recent = new ArrayList<>(checkpoint.getRecentDecisionsList());
        if (checkpoint.getActionCount() > 0) {
            recent.add(Decisions.createLegacy(checkpoint.getActionCount()));
        }
    }

    /** Names the entry that is applied next. */
    public void beginEntry(long index, long term, long leadershipId) {
        // Entries of data directory 5 have no id, and replicas replay different numbers of them.
        entry = leadershipId == term
                ? Decision.getDefaultInstance()
                : Decision.newBuilder()
                        .setLeadershipId(leadershipId)
                        .setIndex(index)
                        .build();
    }

    /** Returns the newest decisions, and an older one if that is needed to show that they include {@code reported}. */
    public List<Decision> listDecisions(Decision reported) {
        List<Decision> decisions = new ArrayList<>(recent);
        if (!Decisions.includes(recent, reported)) {
            Decision stored = findStoredDecision(reported.getLeadershipId());
            if (stored != null) {
                decisions.add(stored);
            }
        }
        return decisions;
    }

    public boolean contains(Decision decision) {
        if (Decisions.includes(recent, decision)) {
            return true;
        }
        Decision stored = findStoredDecision(decision.getLeadershipId());
        return stored != null && stored.getIndex() >= decision.getIndex();
    }

    private @Nullable Decision findStoredDecision(long leadershipId) {
        Decision decision = cachedDecisions.getAndMoveToLast(leadershipId);
        if (decision != null) {
            return decision;
        }
        byte[] stored = store.get(StoreKeys.DECISION.createKey(leadershipId));
        if (stored == null) {
            return null;
        }
        if (cachedDecisions.size() >= Limits.MAX_SHARD_COUNT) {
            cachedDecisions.removeFirst();
        }
        decision = Protos.parse(Decision.parser(), stored);
        cachedDecisions.put(leadershipId, decision);
        return decision;
    }

    /** Returns that of the entry that is being applied. */
    long getLeadershipId() {
        return entry.getLeadershipId();
    }

    /** Returns whether no entry with a leadership id is a decision yet. */
    boolean isEmpty() {
        return recent.isEmpty() || recent.get(0).getLeadershipId() == 0;
    }

    /** Counts an action of data directory 5 or earlier, as the fences of those releases did. It ignores a later one. */
    void countLegacyAction() {
        if (entry.getLeadershipId() == 0 && isEmpty()) {
            long actionCount = recent.isEmpty() ? 0 : recent.remove(0).getIndex();
            recent.add(Decisions.createLegacy(actionCount + 1));
        }
    }

    /** Marks the entry that is being applied as a decision, and returns it. */
    Decision recordDecision() {
        if (!Decisions.includes(recent, entry)) {
            recent.removeIf(earlier -> earlier.getLeadershipId() == entry.getLeadershipId());
            recent.add(0, entry);
            if (recent.size() > RECENT_COUNT) {
                Decision oldest = recent.remove(RECENT_COUNT);
                store.put(StoreKeys.DECISION.createKey(oldest.getLeadershipId()), oldest.toByteArray());
                cachedDecisions.remove(oldest.getLeadershipId());
            }
        }
        return entry;
    }

    void saveCheckpoint(CoordinatorCheckpoint.Builder checkpoint) {
        checkpoint.addAllRecentDecisions(recent);
    }
}
