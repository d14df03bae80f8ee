/** Group commit: collects operations into log chunks, paces their writes, and answers requests after the commit. */
@NullMarked
package io.epochstore.core.write.commit;

import org.jspecify.annotations.NullMarked;
