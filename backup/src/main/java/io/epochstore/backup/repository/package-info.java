/** The stored format of a backup repository, which {@code docs/formats/backup.md} specifies. */
@NullMarked
package io.epochstore.backup.repository;

import org.jspecify.annotations.NullMarked;
