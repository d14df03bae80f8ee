/** The monitoring of the path to each owner, and the choice of a relay. Not part of the public API. */
@NullMarked
package io.epochstore.client.path;

import org.jspecify.annotations.NullMarked;
