/** A ZooKeeper server that runs in this JVM. */
@NullMarked
package io.epochstore.server.zookeeper;

import org.jspecify.annotations.NullMarked;
