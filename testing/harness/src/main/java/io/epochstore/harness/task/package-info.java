/** Runs the harness's blocking procedures on virtual threads. */
@NullMarked
package io.epochstore.harness.task;

import org.jspecify.annotations.NullMarked;
