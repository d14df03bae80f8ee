/** The adapter for Amazon S3 and compatible servers. Start at {@link io.epochstore.objectstore.s3.S3Stores}. */
@NullMarked
package io.epochstore.objectstore.s3;

import org.jspecify.annotations.NullMarked;
