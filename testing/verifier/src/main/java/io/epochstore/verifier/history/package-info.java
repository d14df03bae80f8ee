/** The record of what clients sent and received, and its file format. */
@NullMarked
package io.epochstore.verifier.history;

import org.jspecify.annotations.NullMarked;
