package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Result;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * After all segments are deleted and collected, no pack or segment chunk remains, and each fenced epoch has its record
 * and exactly its seals: one log slot and two consecutive journal slots.
 * A listing cannot tell whether a table chunk is referenced.
 */
final class GarbageIsDeleted implements Guarantee {
    private static final Pattern EPOCH_RECORD = Pattern.compile("(c\\d+)/epoch/E(\\d+)");

    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        for (Call call : history.calls()) {
            if (call.result() instanceof Result.Keys(List<String> keys)) {
                keys.forEach(key -> checkKey(key, keys, violations));
            }
        }
    }

    private static void checkKey(String key, List<String> keys, Consumer<String> violations) {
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
        checkSeals(epochPrefix + "log/", 1, keys, violations);
        checkSeals(epochPrefix + "journal/", 2, keys, violations);
    }

    private static void checkSeals(String prefix, int sealCount, List<String> keys, Consumer<String> violations) {
        List<Long> slots = keys.stream()
                .filter(key -> key.startsWith(prefix))
                .map(key -> Long.valueOf(key.substring(prefix.length() + "O".length())))
                .sorted()
                .toList();
        if (slots.size() != sealCount || slots.getLast() - slots.getFirst() != sealCount - 1) {
            violations.accept("expected only %d consecutive seals under %s, but found the slots %s"
                    .formatted(sealCount, prefix, slots));
        }
    }
}
