/** Starts a new history of a container, with which every restore, import and repair commits. */
@NullMarked
package io.epochstore.core.history;

import org.jspecify.annotations.NullMarked;
