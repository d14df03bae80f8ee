package io.epochstore.emulator.control;

/** Controls a running emulator. Implementations are thread-safe, and each call is in effect when it returns. */
public interface EmulatorControl {

    /** Applies {@code profile} to the requests that arrive from now on. */
    void setProfile(LatencyProfile profile);

    /** Installs {@code rule} and returns its id. The effects of rules that select the same request combine. */
    long addFault(FaultRule rule);

    /** Returns how many requests the installed rule {@code faultId} has affected. */
    long getMatchCount(long faultId);

    /** Stops the installed rule {@code faultId} from selecting further requests. Those that it holds stay held. */
    void disableFault(long faultId);

    /** Removes a rule, if it is installed, and starts executing the requests that it holds. */
    void removeFault(long faultId);

    /** Removes every rule as {@link #removeFault} does. */
    void clearFaults();

    /**
     * Loads the virtual objects of each bucket that has none yet, from the source that the emulator was started with.
     * The emulator also does so at start-up; this call is for a source that can only be written once it serves.
     */
    void loadVirtualObjects();

    EmulatorStatistics getStatistics();

    /** Returns a page of events, starting at {@code fromSequence}. The first event has sequence number zero. */
    EventPage getEvents(long fromSequence);
}
