/** Port selection for servers on the local machine. Simulated code does not use it. */
@NullMarked
package io.epochstore.runtime.network;

import org.jspecify.annotations.NullMarked;
