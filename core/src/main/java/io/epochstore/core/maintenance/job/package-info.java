/** What compaction, retention, collection and the audit share: their task loop and their access to the container. */
@NullMarked
package io.epochstore.core.maintenance.job;

import org.jspecify.annotations.NullMarked;
