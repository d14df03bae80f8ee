/** What a node sees of a segment container: its requests, results, errors and lifecycle. */
@NullMarked
package io.epochstore.core.api;

import org.jspecify.annotations.NullMarked;
