/** The phases of a benchmark run, and their composition on one machine. */
@NullMarked
package io.epochstore.harness.benchmark;

import org.jspecify.annotations.NullMarked;
