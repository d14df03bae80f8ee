package io.epochstore.core.api;

/**
 * A sample of a node's takeover budget.
 *
 * @param usedBytes the heap charged for takeovers and for inherited log headers
 * @param queuedCount the number of takeovers that await admission
 */
public record TakeoverUsage(long usedBytes, int queuedCount) {}
