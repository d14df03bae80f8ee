/** The create-once object store that holds all durable state, and decorators that add retries and striping. */
@NullMarked
package io.epochstore.objectstore;

import org.jspecify.annotations.NullMarked;
