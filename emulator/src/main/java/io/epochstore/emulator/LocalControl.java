package io.epochstore.emulator;

import io.epochstore.emulator.control.EmulatorControl;
import io.epochstore.emulator.control.EmulatorStatistics;
import io.epochstore.emulator.control.EventPage;
import io.epochstore.emulator.control.FaultRule;
import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.emulator.injection.FaultInjector;
import io.epochstore.emulator.injection.LatencyInjector;
import io.epochstore.emulator.statistics.EventLog;
import io.epochstore.emulator.statistics.RequestCounters;
import io.epochstore.emulator.storage.Storage;
import io.epochstore.emulator.storage.VirtualObjects;
import java.io.IOException;

/** Controls the components of an emulator in this process. */
record LocalControl(
        Storage storage,
        VirtualObjects.Loader loader,
        LatencyInjector latencies,
        FaultInjector faults,
        RequestCounters counters,
        EventLog events)
        implements EmulatorControl {

    @Override
    public void setProfile(LatencyProfile profile) {
        latencies.setProfile(profile);
    }

    @Override
    public long addFault(FaultRule rule) {
        return faults.addFault(rule);
    }

    @Override
    public long getMatchCount(long faultId) {
        return faults.getMatchCount(faultId);
    }

    @Override
    public void disableFault(long faultId) {
        faults.disableFault(faultId);
    }

    @Override
    public void removeFault(long faultId) {
        faults.removeFault(faultId);
    }

    @Override
    public void clearFaults() {
        faults.clearFaults();
    }

    @Override
    public void loadVirtualObjects() {
        try {
            storage.loadVirtualObjects(loader);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot load virtual objects: " + e.getMessage(), e);
        }
    }

    @Override
    public EmulatorStatistics getStatistics() {
        return counters.createSnapshot(storage.getUsage(), events);
    }

    @Override
    public EventPage getEvents(long fromSequence) {
        return events.getEvents(fromSequence);
    }
}
