/** Expected failures of tests. */
@NullMarked
package io.epochstore.knownbug;

import org.jspecify.annotations.NullMarked;
