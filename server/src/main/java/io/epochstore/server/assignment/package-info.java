/** The assignment of containers to members, as stored in ZooKeeper. Only liveness depends on it, never safety. */
@NullMarked
package io.epochstore.server.assignment;

import org.jspecify.annotations.NullMarked;
