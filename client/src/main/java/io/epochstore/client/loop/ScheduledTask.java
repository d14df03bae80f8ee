package io.epochstore.client.loop;

/** A scheduled task. One that is cancelled on the event loop does not run afterwards. */
public interface ScheduledTask {
    /** A timer without a task. */
    ScheduledTask NONE = () -> {};

    /** Cancels the task. Does nothing if it has run. */
    void cancel();
}
