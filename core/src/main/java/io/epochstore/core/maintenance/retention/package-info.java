/** Truncates segments by age or size, and removes the rows of idle writers. */
@NullMarked
package io.epochstore.core.maintenance.retention;

import org.jspecify.annotations.NullMarked;
