/** The write-ahead log, which commits user operations: its chunk format, pipelined writer and verifying reader. */
@NullMarked
package io.epochstore.core.format.log;

import org.jspecify.annotations.NullMarked;
