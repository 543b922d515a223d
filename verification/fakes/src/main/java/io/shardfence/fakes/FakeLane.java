package io.shardfence.fakes;

import io.shardfence.protocol.env.Scheduler.Cancellable;
import java.util.ArrayDeque;

/** The send queue of one lane of a link. Messages arrive in order, except for those with an extra delay. */
final class FakeLane {
    private final FakeScheduler scheduler;
    /** The messages that a bandwidth cap has delayed, and those behind them, in the order of departure. */
    private final ArrayDeque<QueuedMessage> backlog = new ArrayDeque<>();

    private long transmissionEndUs;
    private long lastArrivalUs;

    FakeLane(FakeScheduler scheduler) {
        this.scheduler = scheduler;
    }

    long getQueuedBytes(long bytesPerSecond) {
        return Math.max(0, transmissionEndUs - scheduler.getNowUs()) * bytesPerSecond / 1_000_000;
    }

    /** Schedules {@code delivery} behind the queued messages. A {@code bytesPerSecond} of 0 means no cap. */
    void transmitMessage(int byteCount, long bytesPerSecond, Delivery delivery) {
        long nowUs = scheduler.getNowUs();
        long departureUs = nowUs;
        if (bytesPerSecond > 0) {
            transmissionEndUs = Math.max(nowUs, transmissionEndUs) + byteCount * 1_000_000L / bytesPerSecond;
            departureUs = transmissionEndUs;
        }
        long previousArrivalUs = lastArrivalUs;
        Cancellable arrival = scheduleArrival(departureUs, delivery);
        removeDepartedMessages();
        if (transmissionEndUs > nowUs) {
            backlog.add(new QueuedMessage(transmissionEndUs, previousArrivalUs, delivery, arrival));
        }
    }

    /** Makes every queued message depart now. */
    void flushBacklog() {
        removeDepartedMessages();
        if (backlog.isEmpty()) {
            return;
        }
        transmissionEndUs = scheduler.getNowUs();
        lastArrivalUs = backlog.element().previousArrivalUs();
        for (QueuedMessage message : backlog) {
            message.arrival().cancel();
            scheduleArrival(transmissionEndUs, message.delivery());
        }
        backlog.clear();
    }

    private Cancellable scheduleArrival(long departureUs, Delivery delivery) {
        lastArrivalUs = Math.max(lastArrivalUs, departureUs + delivery.latencyUs());
        return scheduler.scheduleUs(lastArrivalUs + delivery.extraDelayUs() - scheduler.getNowUs(), delivery.task());
    }

    private void removeDepartedMessages() {
        while (!backlog.isEmpty() && backlog.element().departureUs() <= scheduler.getNowUs()) {
            backlog.remove();
        }
    }

    /** Later messages wait for {@code latencyUs}, but not for {@code extraDelayUs}. */
    record Delivery(long latencyUs, long extraDelayUs, Runnable task) {}

    private record QueuedMessage(long departureUs, long previousArrivalUs, Delivery delivery, Cancellable arrival) {}
}
