/** Clock, randomness and scheduling. Code that uses only these runs unchanged under the seeded simulator. */
@NullMarked
package io.epochstore.runtime;

import org.jspecify.annotations.NullMarked;
