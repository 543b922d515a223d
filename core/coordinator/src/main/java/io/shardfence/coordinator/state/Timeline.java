package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.TimelineEvent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The most recent leader changes, stops, starts, aborts and runs of commits, for the status page. */
public final class Timeline {
    private static final int MAX_EVENT_COUNT = 1000;
    private static final String COMMITS = "commits";
    /** A longer pause ends a run, so that the page shows when nothing committed. */
    private static final long MAX_COMMIT_GAP_US = 2_000_000;

    private final StateContext context;
    private final Deque<TimelineEvent.Builder> events = new ArrayDeque<>();

    Timeline(StateContext context, CoordinatorCheckpoint checkpoint) {
        this.context = context;
        checkpoint.getTimelineList().forEach(event -> events.add(event.toBuilder()));
    }

    public List<TimelineEvent> getEvents() {
        return events.stream().map(TimelineEvent.Builder::build).toList();
    }

    void addEvent(String kind, String detail) {
        if (events.size() == MAX_EVENT_COUNT) {
            events.removeFirst();
        }
        events.add(TimelineEvent.newBuilder()
                .setKind(kind)
                .setTimeUs(context.timeUs)
                .setEndTimeUs(context.timeUs)
                .setDetail(detail));
    }

    void addCommits(int count) {
        TimelineEvent.Builder last = events.peekLast();
        if (last == null
                || !last.getKind().equals(COMMITS)
                || context.timeUs - last.getEndTimeUs() > MAX_COMMIT_GAP_US) {
            addEvent(COMMITS, "");
        }
        TimelineEvent.Builder run = events.getLast();
        run.setEndTimeUs(context.timeUs).setCount(run.getCount() + count);
    }
}
