/** What is stored: keys, encodings, and the readers and writers of each object kind. */
@NullMarked
package io.epochstore.core.format;

import org.jspecify.annotations.NullMarked;
