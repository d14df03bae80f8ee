/** The commands that only read the object store. They need no node and fence nobody. */
@NullMarked
package io.epochstore.cli.store;

import org.jspecify.annotations.NullMarked;
