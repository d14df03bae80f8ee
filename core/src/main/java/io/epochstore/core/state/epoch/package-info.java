/** What every part of one served epoch uses: its executor, tasks and timers, and the confirmation of its ownership. */
@NullMarked
package io.epochstore.core.state.epoch;

import org.jspecify.annotations.NullMarked;
