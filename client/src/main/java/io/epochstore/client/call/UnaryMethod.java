package io.epochstore.client.call;

import io.epochstore.protocol.v1.ErrorDetail;
import io.grpc.MethodDescriptor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A unary gRPC method, and how to retry it.
 *
 * @param errorGetter returns the error of a response, which is the default instance after a success
 * @param mutating whether an attempt without a response leaves the outcome unknown
 * @param repeatable whether another attempt may follow one whose outcome is unknown
 * @param versionCheck null if a delayed copy of a request is harmless
 */
public record UnaryMethod<Q, R>(
        MethodDescriptor<Q, R> descriptor,
        Function<R, ErrorDetail> errorGetter,
        boolean mutating,
        boolean repeatable,
        @Nullable VersionCheck<Q> versionCheck) {
    public static <Q, R> UnaryMethod<Q, R> ofQuery(
            MethodDescriptor<Q, R> descriptor, Function<R, ErrorDetail> errorGetter) {
        return new UnaryMethod<>(descriptor, errorGetter, false, true, null);
    }

    public static <Q, R> UnaryMethod<Q, R> ofMutation(
            MethodDescriptor<Q, R> descriptor, Function<R, ErrorDetail> errorGetter) {
        return new UnaryMethod<>(descriptor, errorGetter, true, true, null);
    }

    public UnaryMethod<Q, R> withVersionCheck(VersionCheck<Q> check) {
        return new UnaryMethod<>(descriptor, errorGetter, mutating, repeatable, check);
    }

    public UnaryMethod<Q, R> withoutRepetition() {
        return new UnaryMethod<>(descriptor, errorGetter, mutating, false, versionCheck);
    }
}
