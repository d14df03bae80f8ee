/** The harness's own access to the object store and to the emulators behind it. */
@NullMarked
package io.epochstore.harness.store;

import org.jspecify.annotations.NullMarked;
