/** The allocator of direct memory, and the budgets to which every transport charges its connections and calls. */
@NullMarked
package io.epochstore.server.memory;

import org.jspecify.annotations.NullMarked;
