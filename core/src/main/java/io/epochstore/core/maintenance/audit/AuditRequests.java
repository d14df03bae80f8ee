package io.epochstore.core.maintenance.audit;

import com.google.common.base.Strings;
import io.epochstore.core.format.layout.BinaryReader;
import io.epochstore.core.format.layout.BinaryWriter;
import io.epochstore.core.format.layout.Format;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The audits that operators have requested. Each caller has a token, by which its retries find its audit under any owner.
 *
 * @param pending the running audit, and at most one more, which all later callers share
 * @param completedTokens those of the latest callers whose audits are complete
 */
record AuditRequests(List<Request> pending, List<Long> completedTokens) {
    static final AuditRequests NONE = new AuditRequests(List.of(), List.of());

    /** A caller whose token has been dropped requests another audit. */
    private static final int MAX_TOKENS = 64;

    /**
     * The position in the keys of one epoch.
     *
     * @param epoch {@link #ALL_EPOCHS} for all keys of the container
     * @param cursor the store's cursor, or null before the first page
     */
    record Listing(long epoch, @Nullable String cursor) {
        static final long ALL_EPOCHS = Format.FIRST_EPOCH - 1;
    }

    /** One audit. It has yet to finish {@code listings}, and to start those from {@code nextEpoch} to {@code lastEpoch}. */
    record Request(List<Long> tokens, List<Listing> listings, long nextEpoch, long lastEpoch, long listedKeyCount) {
        static Request create(List<Long> tokens, long firstEpoch, long lastEpoch) {
            return firstEpoch <= Format.FIRST_EPOCH
                            || (firstEpoch < lastEpoch && !Format.isSameHistory(firstEpoch, lastEpoch))
                    ? new Request(tokens, List.of(), Listing.ALL_EPOCHS, Listing.ALL_EPOCHS, 0)
                    : new Request(tokens, List.of(), firstEpoch, lastEpoch, 0);
        }

        /** Starts further listings, until there are {@code maxListingCount}. */
        Request startListings(int maxListingCount) {
            List<Listing> started = LongStream.rangeClosed(nextEpoch, lastEpoch)
                    .limit(Math.max(0, maxListingCount - listings.size()))
                    .mapToObj(epoch -> new Listing(epoch, null))
                    .toList();
            return new Request(
                    tokens, concatenate(listings, started), nextEpoch + started.size(), lastEpoch, listedKeyCount);
        }

        Request withProgress(List<Listing> unfinishedListings, long keyCount) {
            return new Request(tokens, unfinishedListings, nextEpoch, lastEpoch, listedKeyCount + keyCount);
        }

        boolean isComplete() {
            return listings.isEmpty() && nextEpoch > lastEpoch;
        }

        private void writeTo(BinaryWriter writer) {
            writeTokens(tokens, writer);
            writer.writeList(
                            listings,
                            (listing, output) ->
                                    output.writeVarLong(listing.epoch).writeString(Strings.nullToEmpty(listing.cursor)))
                    .writeVarLong(nextEpoch)
                    .writeVarLong(lastEpoch)
                    .writeVarLong(listedKeyCount);
        }

        private static Request readFrom(BinaryReader reader) {
            return new Request(
                    reader.readList(BinaryReader::readLong),
                    reader.readList(input -> new Listing(input.readVarLong(), Strings.emptyToNull(input.readString()))),
                    reader.readVarLong(),
                    reader.readVarLong(),
                    reader.readVarLong());
        }
    }

    AuditRequests {
        pending = List.copyOf(pending);
        completedTokens = List.copyOf(completedTokens);
    }

    /** Adds the request of the caller {@code token}, unless it is known. */
    AuditRequests addRequest(long token, long firstEpoch, long lastEpoch) {
        if (completedTokens.contains(token) || pending.stream().anyMatch(request -> request.tokens.contains(token))) {
            return this;
        }
        List<Request> requests = new ArrayList<>(pending);
        // A new caller cannot share the running audit, which may have passed an object that was created since.
        if (requests.size() < 2) {
            requests.add(Request.create(List.of(token), firstEpoch, lastEpoch));
        } else {
            Request queued = requests.removeLast();
            requests.add(Request.create(
                    appendTokens(queued.tokens, List.of(token)), Math.min(queued.nextEpoch, firstEpoch), lastEpoch));
        }
        return new AuditRequests(requests, completedTokens);
    }

    /** Replaces the running audit with its later state {@code running}. */
    AuditRequests withProgress(Request running) {
        List<Request> queued = pending.subList(1, pending.size());
        return running.isComplete()
                ? new AuditRequests(queued, appendTokens(completedTokens, running.tokens))
                : new AuditRequests(concatenate(List.of(running), queued), completedTokens);
    }

    void writeTo(BinaryWriter writer) {
        writer.writeList(pending, Request::writeTo);
        writeTokens(completedTokens, writer);
    }

    static AuditRequests readFrom(BinaryReader reader) {
        return new AuditRequests(reader.readList(Request::readFrom), reader.readList(BinaryReader::readLong));
    }

    private static void writeTokens(List<Long> tokens, BinaryWriter writer) {
        writer.writeList(tokens, (token, output) -> output.writeLong(token));
    }

    private static List<Long> appendTokens(List<Long> older, List<Long> newer) {
        List<Long> tokens = concatenate(older, newer);
        return tokens.subList(Math.max(0, tokens.size() - MAX_TOKENS), tokens.size());
    }

    private static <T> List<T> concatenate(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
