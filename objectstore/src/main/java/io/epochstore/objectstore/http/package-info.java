/** A pooled HTTP/1.1 client on Netty that does not copy request or response bodies. */
@NullMarked
package io.epochstore.objectstore.http;

import org.jspecify.annotations.NullMarked;
