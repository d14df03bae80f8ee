/** What a served epoch holds in memory, and shares between its writes and reads. */
@NullMarked
package io.epochstore.core.state;

import org.jspecify.annotations.NullMarked;
