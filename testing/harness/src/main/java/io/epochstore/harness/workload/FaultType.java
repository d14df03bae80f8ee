package io.epochstore.harness.workload;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.CaseFormat;
import java.util.Arrays;

/** The faults that a workload can schedule. */
public enum FaultType {
    MOVE(Category.PLANNED),
    ROLLING_RESTART(Category.PLANNED),
    KILL(Category.CRASH),
    KILL_WITH_DELAYED_WRITES(Category.CRASH),
    KILL_DURING_TAKEOVER(Category.CRASH),
    PAUSE(Category.SILENT),
    ISOLATE_FROM_STORE(Category.SILENT),
    ISOLATE_FROM_PEERS(Category.SILENT),
    ZONE_OUTAGE(Category.SILENT),
    NODE_SLOWDOWN(Category.SLOWDOWN),
    UNEVEN_NODES(Category.SLOWDOWN),
    COORDINATOR_OUTAGE(Category.COORDINATOR),
    STORE_ERRORS(Category.STORE),
    STORE_SLOWDOWN(Category.STORE),
    STORE_THROTTLE(Category.STORE),
    STORE_REQUEST_LIMIT(Category.STORE),
    STORE_LOST_RESPONSES(Category.STORE),
    BUCKET_SLOWDOWN(Category.BUCKET),
    BUCKET_OUTAGE(Category.BUCKET),
    LOG_BUCKET_OUTAGE(Category.BUCKET),
    LOG_BUCKET_LOSS(Category.BUCKET),
    MASS_TRUNCATE(Category.CLIENT),
    READER_RESTART(Category.CLIENT),
    WRITER_RECONNECT(Category.CLIENT);

    /** What a fault acts on and, for nodes, how the cluster learns of it. */
    public enum Category {
        /** Owners hand containers off. */
        PLANNED,
        /** Nodes exit, and their connections are reset. */
        CRASH,
        /** Nodes stop responding, and their connections stay open. */
        SILENT,
        /** Nodes respond late. */
        SLOWDOWN,
        COORDINATOR,
        STORE,
        /** Some buckets are slow or down, and the others are not. */
        BUCKET,
        /** The load generator injects the fault through the public client. */
        CLIENT;

        public boolean isNodeFailure() {
            return this == CRASH || this == SILENT;
        }
    }

    private final Category category;

    FaultType(Category category) {
        this.category = category;
    }

    @JsonCreator
    static FaultType parse(String text) {
        return Arrays.stream(values())
                .filter(type -> type.toString().equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new WorkloadException(
                        "unknown fault type '%s'; expected one of %s".formatted(text, Arrays.toString(values()))));
    }

    public Category getCategory() {
        return category;
    }

    public boolean affectsLogBuckets() {
        return this == LOG_BUCKET_OUTAGE || this == LOG_BUCKET_LOSS;
    }

    boolean requiresEmulator() {
        return category == Category.STORE
                || category == Category.BUCKET
                || this == ISOLATE_FROM_STORE
                || this == UNEVEN_NODES
                || this == ZONE_OUTAGE
                || this == KILL_WITH_DELAYED_WRITES;
    }

    /** Returns the spelling used in workload files. */
    @JsonValue
    @Override
    public String toString() {
        return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
    }
}
