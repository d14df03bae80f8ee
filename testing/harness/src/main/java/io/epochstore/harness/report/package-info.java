/** Reduces traces and cluster observations to the benchmark report. Makes no request. */
@NullMarked
package io.epochstore.harness.report;

import org.jspecify.annotations.NullMarked;
