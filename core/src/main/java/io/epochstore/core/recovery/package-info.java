/** Recovery and fencing: a contender seals the latest epoch's journal and log, then claims the next epoch. */
@NullMarked
package io.epochstore.core.recovery;

import org.jspecify.annotations.NullMarked;
