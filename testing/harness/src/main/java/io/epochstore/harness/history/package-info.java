/**
 * Years of synthetic segment history. Its metadata is real and written by the product's own code; its segment chunks are
 * computed by the emulator on demand. Everything derives from one {@link HistoryPlan}, so the preloader, the emulators and
 * the checkers agree without communicating.
 */
@NullMarked
package io.epochstore.harness.history;

import org.jspecify.annotations.NullMarked;
