package io.epochstore.core.bucket;

import java.util.List;

/**
 * The result of a comparison of the added buckets with their owner records.
 *
 * @param restored the indexes of the buckets that were restored object by object
 * @param unreachable the indexes of the buckets that did not answer
 */
public record RestoreFindings(List<Integer> restored, List<Integer> unreachable) {
    public RestoreFindings {
        restored = List.copyOf(restored);
        unreachable = List.copyOf(unreachable);
    }
}
