package io.epochstore.core.tools.inspect;

import io.epochstore.core.format.journal.JournalState;

/** Decides whether a container has left a log bucket for good. */
public final class RetirementCheck {
    private RetirementCheck() {}

    /**
     * Returns whether the container has live log in {@code bucket}, or may yet put some there. A contender that has not read
     * {@code recordNumber}, in which the bucket is retiring, can choose the bucket until an epoch cites that record. Blocks.
     */
    public static boolean needsBucket(ContainerInspector inspector, int bucket, int recordNumber) {
        return inspector.runQuery(version -> {
            JournalState journal = version.journal();
            return journal.placement().bucketRecordNumber() < recordNumber
                    || journal.inheritedLog().stream()
                            .anyMatch(range -> range.buckets().contains(bucket))
                    || version.metadata()
                            .scanDamagedExtents()
                            .anyMatch(extent -> extent.chunk().bucket() == bucket);
        });
    }
}
