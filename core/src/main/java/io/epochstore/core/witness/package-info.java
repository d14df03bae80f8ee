/** Records each container's committed position outside the object store, before its owner acknowledges it. */
@NullMarked
package io.epochstore.core.witness;

import org.jspecify.annotations.NullMarked;
