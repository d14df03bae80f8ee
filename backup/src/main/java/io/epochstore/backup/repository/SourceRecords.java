package io.epochstore.backup.repository;

import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.CorruptObjectException;
import io.epochstore.core.format.layout.NumberedRecords;
import io.epochstore.core.format.layout.Rereader;
import io.epochstore.core.format.layout.TaggedFields;
import java.util.ArrayList;
import java.util.List;

/**
 * The stores whose legal holds apply to a repository: that of the latest backup, and the candidates that may since have replaced it. Thread-safe;
 * methods block.
 */
public final class SourceRecords {
    private static final int CANDIDATE_TAG = 1;

    private final NumberedRecords records;
    private final Rereader rereader;

    /**
     * One store of the cluster.
     *
     * @param uris the comma-separated URIs of the store's format buckets
     * @param isCandidate whether the store was restored or has begun a backup, without having published one since
     */
    public record Source(String uris, boolean isCandidate) {}

    SourceRecords(NumberedRecords records, Rereader rereader) {
        this.records = records;
        this.rereader = rereader;
    }

    /** Makes {@link #listSources} contain {@code uris}, and returns the number of a record that has them. */
    public int addCandidate(String uris) {
        int number = records.findLatestNumber();
        if (!hasUris(number, uris)) {
            do {
                createSource(++number, new Source(uris, /* isCandidate= */ true));
            } while (!readSource(number).uris().equals(uris));
        }
        return number;
    }

    /** Supersedes the sources before the record {@code number}, whose store has published a backup, unless that record has a successor. */
    public void confirmCandidate(int number) {
        Source source = readSource(number);
        if (source.isCandidate()) {
            createSource(number + 1, new Source(source.uris(), /* isCandidate= */ false));
        }
    }

    /** Returns the last confirmed source and the later candidates. The commands of format 9 and earlier have recorded none. */
    public List<Source> listSources() {
        List<Source> sources = new ArrayList<>();
        for (int number = records.findLatestNumber(records.findHighestListedNumber()); number > 0; number--) {
            sources.add(readSource(number));
            if (!sources.getLast().isCandidate()) {
                break;
            }
        }
        return sources.reversed().stream().distinct().toList();
    }

    /** A corrupt record has none, so that its successors supersede it. */
    private boolean hasUris(int number, String uris) {
        try {
            return number > 0 && readSource(number).uris().equals(uris);
        } catch (CorruptObjectException _) {
            return false;
        }
    }

    private void createSource(int number, Source source) {
        var body = new BinaryWriter().writeString(source.uris());
        if (source.isCandidate()) {
            TaggedFields.writeField(body, CANDIDATE_TAG, _ -> {});
        }
        records.createIfAbsent(number, body);
    }

    private Source readSource(int number) {
        String key = records.formatKey(number);
        return rereader.rereadOnFailure(() -> {
            BinaryReader body = records.readBody(key)
                    .orElseThrow(() -> CorruptObjectException.forMissingObject(key, "its records are permanent"));
            return new Source(
                    body.readString(),
                    TaggedFields.readFrom(body, CANDIDATE_TAG)
                            .readField(CANDIDATE_TAG, _ -> true)
                            .orElse(false));
        });
    }
}
