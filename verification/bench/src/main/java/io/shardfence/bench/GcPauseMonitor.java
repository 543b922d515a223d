package io.shardfence.bench;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;
import javax.management.openmbean.CompositeData;

/** Measures the driver's own longest garbage collection pause, which bounds its share in any latency. */
final class GcPauseMonitor {
    private final AtomicLong maxPauseMs = new AtomicLong();

    GcPauseMonitor() {
        NotificationListener listener = (notification, handback) -> recordPause(notification);
        ManagementFactory.getGarbageCollectorMXBeans().stream()
                // These collectors' cycles run beside the application; their pauses have a bean of their own.
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .forEach(collector -> ((NotificationEmitter) collector).addNotificationListener(listener, null, null));
    }

    long getMaxPauseMs() {
        return maxPauseMs.get();
    }

    private void recordPause(Notification notification) {
        long pauseMs = GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData())
                .getGcInfo()
                .getDuration();
        maxPauseMs.accumulateAndGet(pauseMs, Math::max);
    }
}
