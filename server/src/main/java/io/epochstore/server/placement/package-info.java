/** Decides which member owns which container. Pure functions: no clock, thread or I/O. */
@NullMarked
package io.epochstore.server.placement;

import org.jspecify.annotations.NullMarked;
