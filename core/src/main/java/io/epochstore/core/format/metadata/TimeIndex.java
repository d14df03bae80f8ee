package io.epochstore.core.format.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;

/**
 * A bounded sample of the commit times of an extent. The last sample is that of the extent's end.
 *
 * @param samples with increasing offsets and non-decreasing times. If there are more than {@link #MAX_SAMPLES}, their time
 *     span is divided into that many equal intervals, and the last sample of each is kept.
 * @param endsWithinAppend whether an import or a repair may have split an append at the last sample
 */
public record TimeIndex(List<Sample> samples, boolean endsWithinAppend) {
    public static final int MAX_SAMPLES = 16;

    /** States that the append which ends at the segment offset {@code endOffset} committed at {@code timeMillis}. */
    public record Sample(long endOffset, long timeMillis) {
        public Sample {
            checkArgument(
                    endOffset > 0 && timeMillis >= 0, "invalid endOffset %s or timeMillis %s", endOffset, timeMillis);
        }
    }

    public TimeIndex {
        checkArgument(!samples.isEmpty(), "samples is empty");
        for (int index = 1; index < samples.size(); index++) {
            Sample previous = samples.get(index - 1);
            Sample next = samples.get(index);
            checkArgument(
                    previous.endOffset < next.endOffset && previous.timeMillis <= next.timeMillis,
                    "%s is out of order after %s",
                    next,
                    previous);
        }
        samples = List.copyOf(samples.size() <= MAX_SAMPLES ? samples : downsample(samples));
    }

    public TimeIndex(List<Sample> samples) {
        this(samples, /* endsWithinAppend= */ false);
    }

    /** Returns the samples at which an append ends. */
    public List<Sample> listAppendEnds() {
        return endsWithinAppend ? samples.subList(0, samples.size() - 1) : samples;
    }

    /** Returns the index of an extent of which only the last commit time is known. */
    public static TimeIndex of(long endOffset, long timeMillis) {
        return new TimeIndex(List.of(new Sample(endOffset, timeMillis)));
    }

    /** Returns the index of the concatenation of {@code extents}. */
    public static TimeIndex concatenate(List<ExtentRow> extents) {
        List<Sample> samples = new ArrayList<>();
        extents.subList(0, extents.size() - 1)
                .forEach(extent -> samples.addAll(extent.timeIndex().listAppendEnds()));
        TimeIndex last = extents.getLast().timeIndex();
        samples.addAll(last.samples);
        return new TimeIndex(samples, last.endsWithinAppend);
    }

    private static List<Sample> downsample(List<Sample> samples) {
        long firstTimeMillis = samples.getFirst().timeMillis;
        long intervalMillis = (samples.getLast().timeMillis - firstTimeMillis) / MAX_SAMPLES + 1;
        List<Sample> kept = new ArrayList<>(MAX_SAMPLES);
        long intervalEndMillis = firstTimeMillis;
        for (Sample sample : samples) {
            if (sample.timeMillis < intervalEndMillis) {
                kept.removeLast();
            } else {
                intervalEndMillis =
                        sample.timeMillis + intervalMillis - (sample.timeMillis - firstTimeMillis) % intervalMillis;
            }
            kept.add(sample);
        }
        return kept;
    }
}
