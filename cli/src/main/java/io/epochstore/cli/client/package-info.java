/** The commands that call a running cluster through the Java client. */
@NullMarked
package io.epochstore.cli.client;

import org.jspecify.annotations.NullMarked;
