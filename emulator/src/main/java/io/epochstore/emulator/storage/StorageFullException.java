package io.epochstore.emulator.storage;

import java.io.IOException;

/** The memory or the disk has no room for an object. Nothing was stored. */
public final class StorageFullException extends IOException {
    private static final long serialVersionUID = 1;

    StorageFullException(String message) {
        super(message);
    }
}
