package io.epochstore.core.simulation;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.epochstore.core.api.ContainerStatus;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.PackKey;
import io.epochstore.core.format.layout.SegmentChunkKey;
import io.epochstore.core.format.layout.TableKey;
import io.epochstore.core.simulation.History.DamagedObjectRead;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.StoreFault;
import io.epochstore.simulator.StoreRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Corrupt responses, 404s and 403s for existing objects: single ones, which must be invisible, and lasting ones for one
 * object or for all, which end as a restore would end them.
 */
final class ReadFaults {
    private static final int MAX_DURATION_MILLIS = 20_000;
    private static final List<StoreFault> FAULTS = List.of(
            new StoreFault.CorruptResponse(),
            new StoreFault.ReportAbsent(),
            new StoreFault.Fail(ObjectStoreException.Kind.REJECTED));

    private record LastingFault(Predicate<String> keys, StoreFault fault, long endMillis) {}

    private final RunContext run;
    private final RandomChoices choices;
    private final int readsPerSingleFault;
    private final int readsPerLastingFault;
    private final List<LastingFault> lastingFaults = new ArrayList<>();
    private final Set<String> damagedKeys = new HashSet<>();

    /** The epoch records for which each node has had its one wrong 404. */
    private final SetMultimap<String, String> hiddenEpochKeys = HashMultimap.create();

    private boolean enabled;

    ReadFaults(RunContext run) {
        this.run = run;
        choices = run.choices();
        enabled = choices.drawOneIn(3);
        readsPerSingleFault = choices.drawMagnitude(10, 300);
        readsPerLastingFault = choices.drawMagnitude(30, 3000);
    }

    Optional<StoreFault> chooseFault(StoreRequest request) {
        Optional<StoreFault> fault = drawFault(request);
        if (request.operation() == StoreRequest.Operation.READ && damagedKeys.contains(request.key())) {
            String condition = switch (fault.orElse(null)) {
                case StoreFault.CorruptResponse _ -> "corrupt";
                case StoreFault.ReportAbsent _ -> "missing";
                case StoreFault.Fail _ -> "unreadable";
                case null, default -> "";
            };
            History history = run.history();
            history.addEvent(new DamagedObjectRead(
                    request.clientName(),
                    request.key(),
                    condition,
                    history.advanceTick(),
                    run.simulation().getTimeMillis()));
        }
        return fault;
    }

    boolean isEnabled() {
        return enabled;
    }

    /** From now on, {@link #chooseFault} only records reads. */
    void endFaults() {
        enabled = false;
    }

    private Optional<StoreFault> drawFault(StoreRequest request) {
        String key = request.key();
        if (!enabled
                || request.operation() != StoreRequest.Operation.READ
                || !run.store().getBackingStore().getObjects().containsKey(key)) {
            return Optional.empty();
        }
        long nowMillis = run.simulation().getTimeMillis();
        lastingFaults.removeIf(lasting -> lasting.endMillis() <= nowMillis);
        // Most reads are of tables, whose damage would otherwise hide all other cases.
        if (choices.drawOneIn(key.contains("/table/") ? readsPerLastingFault : readsPerLastingFault / 10)) {
            Predicate<String> keys = choices.drawOneIn(10) ? _ -> true : key::equals;
            lastingFaults.add(new LastingFault(
                    keys, choices.drawElement(FAULTS), nowMillis + choices.drawMagnitude(2000, MAX_DURATION_MILLIS)));
        }
        for (LastingFault lasting : lastingFaults) {
            if (lasting.keys().test(key) && isTolerated(lasting.fault(), key)) {
                damagedKeys.add(key);
                countDamagedStates();
                return Optional.of(lasting.fault());
            }
        }
        if (key.contains("/epoch/") && choices.drawOneIn(3) && hiddenEpochKeys.put(request.clientName(), key)) {
            return Optional.of(new StoreFault.ReportAbsent());
        }
        return choices.drawOneIn(readsPerSingleFault)
                ? Optional.of(choices.drawElement(FAULTS)).filter(fault -> isTolerated(fault, key))
                : Optional.empty();
    }

    /** Two wrong 404s for the next epoch's record permit a stale read, and a 403 during a takeover ends it by design. */
    private static boolean isTolerated(StoreFault fault, String key) {
        ChunkKey chunk = ChunkKey.parse(key).orElseThrow();
        return switch (fault) {
            case StoreFault.ReportAbsent _ -> !(chunk instanceof EpochKey);
            case StoreFault.Fail _ ->
                chunk instanceof TableKey || chunk instanceof PackKey || chunk instanceof SegmentChunkKey;
            default -> true;
        };
    }

    private void countDamagedStates() {
        for (SimulatedCluster.Instance instance : run.cluster().getLiveInstances()) {
            ContainerStatus status = instance.container().getStatus();
            run.history()
                    .countIf(
                            status.state() == ContainerStatus.State.SERVING && status.isDamaged(),
                            RarePath.SERVED_WITH_DAMAGED_TABLE);
            run.history()
                    .countIf(
                            status.damage().ranges().stream()
                                    .anyMatch(range -> range.key().contains("/log/")),
                            RarePath.LOG_RANGE_DAMAGED);
        }
    }
}
