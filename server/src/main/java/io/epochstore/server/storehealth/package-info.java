/** Derives from the responses to a node's requests whether it can use the object store. */
@NullMarked
package io.epochstore.server.storehealth;

import org.jspecify.annotations.NullMarked;
