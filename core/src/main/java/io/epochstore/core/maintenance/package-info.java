/** The background jobs of an epoch. */
@NullMarked
package io.epochstore.core.maintenance;

import org.jspecify.annotations.NullMarked;
