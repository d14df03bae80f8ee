/** The arbitration of one process's requests to a bucket: priorities, limits, retries and hedges. */
@NullMarked
package io.epochstore.objectstore.scheduler;

import org.jspecify.annotations.NullMarked;
