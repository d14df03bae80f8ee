package io.epochstore.objectstore.http;

import io.epochstore.runtime.Clock;
import java.util.function.LongSupplier;

record SuppliedClock(LongSupplier nanos) implements Clock {
    @Override
    public long nanoTime() {
        return nanos.getAsLong();
    }

    @Override
    public long currentTimeMillis() {
        return 0;
    }
}
