/** What the commands of backups share with those that recover and erase segments. */
@NullMarked
package io.epochstore.cli.recovery;

import org.jspecify.annotations.NullMarked;
