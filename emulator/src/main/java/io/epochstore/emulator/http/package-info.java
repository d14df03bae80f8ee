/** Receives requests from connections, and executes and answers each at its modelled time. */
@NullMarked
package io.epochstore.emulator.http;

import org.jspecify.annotations.NullMarked;
