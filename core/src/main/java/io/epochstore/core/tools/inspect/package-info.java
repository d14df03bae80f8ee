/** Decodes and exports a cluster's store. These tools need no node, write nothing and fence nobody. */
@NullMarked
package io.epochstore.core.tools.inspect;

import org.jspecify.annotations.NullMarked;
