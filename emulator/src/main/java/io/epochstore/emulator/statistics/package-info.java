/** Request counters and the event log. */
@NullMarked
package io.epochstore.emulator.statistics;

import org.jspecify.annotations.NullMarked;
