/** Checks a history against the guarantees, with one class for each. */
@NullMarked
package io.epochstore.verifier.check;

import org.jspecify.annotations.NullMarked;
