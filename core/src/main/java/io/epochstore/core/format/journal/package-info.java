/** The system journal, which commits a container's layout: live tables, live log, pending intents and marked chunks. */
@NullMarked
package io.epochstore.core.format.journal;

import org.jspecify.annotations.NullMarked;
