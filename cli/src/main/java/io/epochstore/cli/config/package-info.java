/** Option groups that several commands share, and their loading from a file and the environment. */
@NullMarked
package io.epochstore.cli.config;

import org.jspecify.annotations.NullMarked;
