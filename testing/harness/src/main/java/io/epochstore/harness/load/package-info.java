/** The open-loop load generator: writers, readers, churn and the faults that clients inject. */
@NullMarked
package io.epochstore.harness.load;

import org.jspecify.annotations.NullMarked;
