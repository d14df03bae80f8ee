package io.epochstore.core.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstore.core.api.ErrorCode;
import io.epochstore.core.simulation.History.DamageReported;
import io.epochstore.core.simulation.History.ObjectDamaged;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request fails only for an object whose fault outlasts its rereads, and no brief damage ends a writer. */
final class DamageIsContained implements Invariant {
    private static final Pattern DAMAGE_MESSAGE = Pattern.compile("object (\\S+) is (corrupt|missing|unreadable): ");
    private static final Set<String> WRITER_REQUESTS = Set.of("open-writer", "append");

    /** Records an error of {@code request} if it reports a damaged object, and returns whether it does. */
    @CanIgnoreReturnValue
    static boolean recordIfDamage(History history, String request, ErrorCode code, String message) {
        Matcher matcher = DAMAGE_MESSAGE.matcher(message);
        if (matcher.lookingAt()) {
            history.addEvent(new DamageReported(request, code, matcher.group(1), message));
        }
        return matcher.hasMatch();
    }

    @Override
    public void checkHistory(History history) {
        Set<ObjectDamaged> damaged = Set.copyOf(history.getEvents(ObjectDamaged.class));
        for (DamageReported report : history.getEvents(DamageReported.class)) {
            require(damaged.contains(new ObjectDamaged(report.key())), "no lasting fault explains %s", report);
            require(
                    report.code() == ErrorCode.UNAVAILABLE || !WRITER_REQUESTS.contains(report.request()),
                    "a writer got the permanent error %s",
                    report);
        }
    }
}
