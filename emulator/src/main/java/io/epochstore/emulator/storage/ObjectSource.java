package io.epochstore.emulator.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A set of immutable objects. Implementations are thread-safe and may block. */
public interface ObjectSource {

    /** Opens an object, or returns null if it does not exist. The caller closes the reader. */
    @Nullable
    ObjectReader openObject(String key) throws IOException;

    /** Deletes an object and returns its description, or returns null if it does not exist. */
    @Nullable
    ObjectInfo deleteObject(String key) throws IOException;
}
