/** The limits on appends: their memory, credits, batches and pacing. Not part of the public API. */
@NullMarked
package io.epochstore.client.flow;

import org.jspecify.annotations.NullMarked;
