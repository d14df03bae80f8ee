/** The emulator's run-time control API: fault rules, latency profiles, statistics, and the client that uses them. */
@NullMarked
package io.epochstore.emulator.control;

import org.jspecify.annotations.NullMarked;
