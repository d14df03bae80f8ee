package io.epochstore.client;

import io.epochstore.client.call.ExceptionFactory;
import io.epochstore.protocol.v1.ErrorDetail;
import org.jspecify.annotations.Nullable;

/** Gives the internal packages the subclasses of {@link EpochstoreException}. */
enum PublicExceptions implements ExceptionFactory {
    INSTANCE;

    @Override
    public EpochstoreException createRefusal(ErrorDetail error) {
        return new RequestRefusedException(error);
    }

    @Override
    public EpochstoreException createUnavailable(String message, @Nullable Throwable cause) {
        return new UnavailableException(message, cause);
    }

    @Override
    public EpochstoreException createOutcomeUnknown(Throwable cause) {
        return new OutcomeUnknownException((EpochstoreException) cause);
    }

    @Override
    public EpochstoreException createCopy(RuntimeException failure) {
        return ((EpochstoreException) failure).createCopy();
    }

    @Override
    public boolean isRefusal(Throwable failure) {
        return failure instanceof RequestRefusedException;
    }

    @Override
    public boolean isUnavailable(Throwable failure) {
        return failure instanceof UnavailableException;
    }
}
