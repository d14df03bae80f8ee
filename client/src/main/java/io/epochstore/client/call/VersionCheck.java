package io.epochstore.client.call;

import java.util.function.BiFunction;

/**
 * The version in a mutation that makes a node refuse its delayed copies. A copy states a version that was current
 * during the call, and only a call that is still in progress can state a newer one.
 *
 * @param versionSetter returns a request with the given {@code expected_version}
 * @param overwrites whether applying a request twice could undo another caller's change. Version 0, which the first
 *     attempt states, must then never match.
 */
public record VersionCheck<Q>(BiFunction<Q, Long, Q> versionSetter, boolean overwrites) {
    public static <Q> VersionCheck<Q> ofRepeatable(BiFunction<Q, Long, Q> versionSetter) {
        return new VersionCheck<>(versionSetter, false);
    }

    public static <Q> VersionCheck<Q> ofOverwrite(BiFunction<Q, Long, Q> versionSetter) {
        return new VersionCheck<>(versionSetter, true);
    }
}
