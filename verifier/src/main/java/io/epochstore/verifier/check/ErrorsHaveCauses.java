package io.epochstore.verifier.check;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.FaultKind;
import io.epochstore.verifier.history.Result;
import java.util.List;
import java.util.function.Consumer;

/** Valid requests get no error that reports a defect, and corruption is reported only while the store corrupts reads. */
final class ErrorsHaveCauses implements Guarantee {
    /** A container that failed to open reports the cause until a later attempt succeeds. */
    private static final long REOPEN_MICROS = 10_000_000;

    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        List<Call> corruptions = history.findFaults(FaultKind.STORE_CORRUPT_READS);
        for (Call call : history.calls()) {
            if (call.result() instanceof Result.Refused refused && !isExpected(call, refused.reason(), corruptions)) {
                violations.accept("unexpected error in " + call);
            }
        }
    }

    private static boolean isExpected(Call call, ErrorReason reason, List<Call> corruptions) {
        return switch (reason) {
            case INTERNAL, INVALID_ARGUMENT, CHECKSUM_MISMATCH, APPEND_TOO_LARGE, SEQUENCE_GAP -> false;
            case DATA_CORRUPTED ->
                corruptions.stream()
                        .anyMatch(fault -> fault.startMicros() <= call.endMicros()
                                && call.startMicros() <= fault.endMicros() + REOPEN_MICROS);
            default -> true;
        };
    }
}
