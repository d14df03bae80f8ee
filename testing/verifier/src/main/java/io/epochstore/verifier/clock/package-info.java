/** Clock faults for a node's process, without a change to the machine's clocks or to the product. */
@NullMarked
package io.epochstore.verifier.clock;

import org.jspecify.annotations.NullMarked;
