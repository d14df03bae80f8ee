/** Clients that exercise a cluster and record every call. They make no assertions. */
@NullMarked
package io.epochstore.verifier.recorder;

import org.jspecify.annotations.NullMarked;
