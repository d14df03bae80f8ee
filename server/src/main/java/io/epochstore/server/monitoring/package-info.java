/** The HTTP listener: Prometheus metrics, liveness, readiness and the status page. */
@NullMarked
package io.epochstore.server.monitoring;

import org.jspecify.annotations.NullMarked;
