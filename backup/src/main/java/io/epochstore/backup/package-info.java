/** The operations on backups. Like a container, each is deterministic and blocks only through its scheduler. */
@NullMarked
package io.epochstore.backup;

import org.jspecify.annotations.NullMarked;
