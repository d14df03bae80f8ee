package io.epochstore.objectstore.s3;

/**
 * A bucket setting that an operator should know about.
 *
 * @param unsafe whether acknowledged data can be lost; otherwise space leaks, or the setting could not be read
 */
public record BucketFinding(boolean unsafe, String message) {}
