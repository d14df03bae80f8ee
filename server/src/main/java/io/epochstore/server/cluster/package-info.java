/** Membership, failure detection and the controller. Only liveness depends on this package, never safety. */
@NullMarked
package io.epochstore.server.cluster;

import org.jspecify.annotations.NullMarked;
