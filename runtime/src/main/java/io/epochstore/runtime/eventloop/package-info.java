/** The threads that run a process's sockets and serial executors. Simulated code does not use them. */
@NullMarked
package io.epochstore.runtime.eventloop;

import org.jspecify.annotations.NullMarked;
