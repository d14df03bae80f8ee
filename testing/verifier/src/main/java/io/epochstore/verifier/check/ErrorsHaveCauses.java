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
            boolean expected = switch (call.result()) {
                case Result.Refused refused -> isExpected(call, refused.reason(), corruptions);
                case Result.Unknown(String message) -> !message.startsWith(ErrorReason.INTERNAL + ":");
                default -> true;
            };
            if (!expected) {
                violations.accept("unexpected error in " + call);
            }
        }
    }

    private static boolean isExpected(Call call, ErrorReason reason, List<Call> corruptions) {
        return switch (reason) {
            case INTERNAL, INVALID_ARGUMENT, CHECKSUM_MISMATCH, APPEND_TOO_LARGE, SEQUENCE_GAP, ATTRIBUTE_MISMATCH ->
                false;
            // Raw clients acknowledge no sequence.
            case SEQUENCE_EXPIRED -> !call.wasSentByRawClient();
            case DATA_CORRUPTED ->
                corruptions.stream()
                        .anyMatch(fault -> fault.startMicros() <= call.endMicros()
                                && call.startMicros() <= fault.endMicros() + REOPEN_MICROS);
            default -> true;
        };
    }
}
