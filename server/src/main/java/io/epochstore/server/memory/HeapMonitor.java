package io.epochstore.server.memory;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import javax.management.ListenerNotFoundException;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.NotificationListener;
import javax.management.openmbean.CompositeData;

/**
 * Reports, after each full collection, how much more live data the heap can hold. Thread-safe.
 *
 * <p>The limit is not the heap's size: once live data fills the old generation, every collection is a full one.
 */
public final class HeapMonitor implements AutoCloseable {
    /** The rest of the old generation receives promoted objects, and so sets the period of full collections. */
    private static final double MAX_LIVE_FRACTION = 0.75;

    private static final String FULL_COLLECTION_ACTION = "end of major GC";

    private final List<MemoryPoolMXBean> pools = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .toList();
    private final List<NotificationEmitter> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .map(NotificationEmitter.class::cast)
            .toList();
    private final NotificationListener listener = (notification, _) -> handleNotification(notification);
    private final LongConsumer onFreeBytes;

    /** {@code onFreeBytes} runs on the JVM's notification thread. Its argument is negative if the heap is too full. */
    public HeapMonitor(LongConsumer onFreeBytes) {
        this.onFreeBytes = onFreeBytes;
        collectors.forEach(collector -> collector.addNotificationListener(listener, null, null));
    }

    private void handleNotification(Notification notification) {
        if (!notification.getType().equals(GarbageCollectionNotificationInfo.GARBAGE_COLLECTION_NOTIFICATION)) {
            return;
        }
        var collection = GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
        if (!collection.getGcAction().equals(FULL_COLLECTION_ACTION)) {
            return;
        }
        Map<String, MemoryUsage> usages = collection.getGcInfo().getMemoryUsageAfterGc();
        long liveBytes = 0;
        long oldCapacityBytes = 0;
        for (MemoryPoolMXBean pool : pools) {
            MemoryUsage usage = usages.getOrDefault(pool.getName(), pool.getUsage());
            liveBytes += usage.getUsed();
            oldCapacityBytes = Math.max(oldCapacityBytes, usage.getMax());
        }
        onFreeBytes.accept((long) (MAX_LIVE_FRACTION * oldCapacityBytes) - liveBytes);
    }

    @Override
    public void close() {
        for (NotificationEmitter collector : collectors) {
            try {
                collector.removeNotificationListener(listener);
            } catch (ListenerNotFoundException _) {
                // An earlier call has removed it.
            }
        }
    }
}
