/** A cluster's buckets at run time: their health, the choice among them, and changes to their list. */
@NullMarked
package io.epochstore.core.bucket;

import org.jspecify.annotations.NullMarked;
