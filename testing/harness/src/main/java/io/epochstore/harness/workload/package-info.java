/** The workload file format, and the segment roles and popularity that follow from a workload's seed. */
@NullMarked
package io.epochstore.harness.workload;

import org.jspecify.annotations.NullMarked;
