/** Lists the store to find and mark chunks that a late PUT re-created after their collection. */
@NullMarked
package io.epochstore.core.maintenance.audit;

import org.jspecify.annotations.NullMarked;
