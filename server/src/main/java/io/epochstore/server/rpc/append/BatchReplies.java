package io.epochstore.server.rpc.append;

import com.google.common.primitives.ImmutableLongArray;
import io.epochstore.core.api.AppendResults;
import io.epochstore.protocol.v1.ErrorDetail;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The replies to consecutive appends of one request to one container.
 *
 * @param errors empty if all appends are durable. Otherwise it has an element for each, which is null for a durable one
 */
record BatchReplies(ImmutableLongArray requestIds, AppendResults results, List<@Nullable ErrorDetail> errors) {

    static BatchReplies ofError(ImmutableLongArray requestIds, ErrorDetail error) {
        int count = requestIds.length();
        return new BatchReplies(
                requestIds, new AppendResults(count), Collections.<@Nullable ErrorDetail>nCopies(count, error));
    }

    int getCount() {
        return requestIds.length();
    }

    @Nullable
    ErrorDetail getError(int index) {
        return errors.isEmpty() ? null : errors.get(index);
    }
}
