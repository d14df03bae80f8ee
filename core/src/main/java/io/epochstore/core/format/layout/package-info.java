/** What all stored objects share: keys, the checksummed envelope, binary encoding, limits and the cluster record. */
@NullMarked
package io.epochstore.core.format.layout;

import org.jspecify.annotations.NullMarked;
