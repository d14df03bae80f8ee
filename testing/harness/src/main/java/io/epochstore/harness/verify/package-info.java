/** Compares a cluster's responses and its store's listing with the client-side trace. */
@NullMarked
package io.epochstore.harness.verify;

import org.jspecify.annotations.NullMarked;
