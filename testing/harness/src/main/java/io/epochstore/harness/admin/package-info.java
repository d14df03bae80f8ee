/** Observes and settles a cluster through its administrative API. */
@NullMarked
package io.epochstore.harness.admin;

import org.jspecify.annotations.NullMarked;
