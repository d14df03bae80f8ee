/** Reading a store without a node. */
@NullMarked
package io.epochstore.core.tools;

import org.jspecify.annotations.NullMarked;
