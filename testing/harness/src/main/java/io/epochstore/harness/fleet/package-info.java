/** A benchmark on several machines, on each of which the same command runs the members that a host list gives it. */
@NullMarked
package io.epochstore.harness.fleet;

import org.jspecify.annotations.NullMarked;
