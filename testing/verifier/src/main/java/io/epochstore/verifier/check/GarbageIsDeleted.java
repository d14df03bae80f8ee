package io.epochstore.verifier.check;

import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.Result;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * After all segments are deleted and collected, no pack or segment chunk remains, and each fenced epoch has its record
 * and exactly one log and one journal object: its seals. A listing cannot tell whether a table chunk is referenced.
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
        for (String kind : List.of("log", "journal")) {
            String prefix = "%s/E%s/%s/".formatted(epochRecord.group(1), fencedEpoch, kind);
            List<String> remaining =
                    keys.stream().filter(other -> other.startsWith(prefix)).toList();
            if (remaining.size() != 1) {
                violations.accept("expected only the seal under %s, but found %s".formatted(prefix, remaining));
            }
        }
    }
}
