package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Result;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * After all segments are deleted and collected, no pack or segment chunk remains, and each fenced epoch has its record
 * and first journal slot. If it was sealed, and not handed off, it also has exactly the seals that the next record
 * names: two consecutive journal slots, and one log slot in at most two buckets.
 * A listing cannot tell whether a table chunk is referenced.
 */
final class GarbageIsDeleted implements Guarantee {
    private static final Pattern EPOCH_RECORD = Pattern.compile("(c\\d+)/epoch/E(\\d+)");

    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        for (Call call : history.calls()) {
            if (call.result() instanceof Result.Keys(List<String> keys, List<String> seals)) {
                keys.forEach(key -> checkKey(key, keys, seals, violations));
            }
        }
    }

    private static void checkKey(String key, List<String> keys, List<String> seals, Consumer<String> violations) {
        if (key.contains("/pack/") || key.contains("/segment/")) {
            violations.accept(key + " remains after the deletion of all segments");
        }
        Matcher epochRecord = EPOCH_RECORD.matcher(key);
        long fencedEpoch = epochRecord.matches() ? Long.parseLong(epochRecord.group(2)) - 1 : 0;
        if (fencedEpoch == 0) {
            return;
        }
        if (!keys.contains(epochRecord.group(1) + "/epoch/E" + fencedEpoch)) {
            violations.accept("the predecessor of " + key + " is missing");
        }
        String epochPrefix = "%s/E%s/".formatted(epochRecord.group(1), fencedEpoch);
        List<Long> log = listSlots(epochPrefix + "log/", keys);
        List<Long> journal = listSlots(epochPrefix + "journal/", keys);
        long lastSlot = journal.isEmpty() ? 0 : journal.getLast();
        List<Long> expectedJournal = log.isEmpty()
                ? List.of(1L)
                : Stream.of(1L, lastSlot - 1, lastSlot).distinct().toList();
        // An owner whose first journal slot is sealed has written no log slot.
        boolean lacksSeal = lastSlot <= 2 && !log.isEmpty() && log.getFirst() > 0;
        boolean matchesRecord = keys.containsAll(seals.stream()
                        .filter(seal -> seal.startsWith(epochPrefix))
                        .toList())
                && log.equals(listSlots(epochPrefix + "log/", seals));
        if (lacksSeal
                || !matchesRecord
                || log.size() > 2
                || Set.copyOf(log).size() > 1
                || !journal.equals(expectedJournal)) {
            violations.accept(
                    "expected only permanent slots under %s, but found the log slots %s and the journal slots %s"
                            .formatted(epochPrefix, log, journal));
        }
    }

    private static List<Long> listSlots(String prefix, List<String> keys) {
        return keys.stream()
                .filter(key -> key.startsWith(prefix))
                .map(key -> Long.valueOf(
                        key.substring(prefix.length() + "O".length()).replaceFirst("\\.b\\d+$", "")))
                .sorted()
                .toList();
    }
}
