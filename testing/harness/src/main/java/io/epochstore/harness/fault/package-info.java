/** Injects a workload's node, coordinator and store faults on schedule. */
@NullMarked
package io.epochstore.harness.fault;

import org.jspecify.annotations.NullMarked;
