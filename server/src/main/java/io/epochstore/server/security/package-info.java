/** TLS, authentication and authorization, independent of the protocol of a listener. */
@NullMarked
package io.epochstore.server.security;

import org.jspecify.annotations.NullMarked;
