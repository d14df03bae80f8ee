package io.epochstore.core.maintenance.compaction;

import java.util.ArrayList;
import java.util.List;

/** Jobs that share their GETs, and thus hold their memory until the last of them is sent. */
record CompactionBatch(List<CompactionJob> jobs, ReadPlan reads) {
    /** A job above the batch size divided by this runs alone: its upload takes so long that others should not wait for it. */
    private static final int LARGE_JOB_DIVISOR = 2;

    CompactionBatch(List<CompactionJob> jobs) {
        this(jobs, ReadPlan.coalesceInputs(jobs));
    }

    /** Divides {@code jobs} into batches of at most {@code maxBytes}. Their order is that of a pack, so that GETs coalesce. */
    static List<CompactionBatch> groupJobs(List<CompactionJob> jobs, int maxBytes) {
        List<CompactionBatch> batches = new ArrayList<>();
        List<CompactionJob> smallJobs = new ArrayList<>();
        long smallJobBytes = 0;
        for (CompactionJob job : jobs) {
            if (job.getLength() > maxBytes / LARGE_JOB_DIVISOR) {
                batches.add(new CompactionBatch(List.of(job)));
                continue;
            }
            if (smallJobBytes + job.getLength() > maxBytes) {
                batches.add(new CompactionBatch(smallJobs));
                smallJobs = new ArrayList<>();
                smallJobBytes = 0;
            }
            smallJobs.add(job);
            smallJobBytes += job.getLength();
        }
        if (!smallJobs.isEmpty()) {
            batches.add(new CompactionBatch(smallJobs));
        }
        return batches;
    }
}
