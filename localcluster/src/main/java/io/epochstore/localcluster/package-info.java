/** A cluster of real processes on one machine, with the controls that fault injection needs. */
@NullMarked
package io.epochstore.localcluster;

import org.jspecify.annotations.NullMarked;
