package io.epochstore.verifier.check;

import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.verifier.history.Call;
import io.epochstore.verifier.history.FaultKind;
import io.epochstore.verifier.history.Request;
import io.epochstore.verifier.history.Result;
import java.util.List;
import java.util.function.Consumer;

/**
 * A node that is known to be fenced answers no request from its state. When the history does not say who is fenced, the
 * other guarantees detect a stale answer by its content.
 */
final class FencedOwnersAnswerNothing implements Guarantee {
    @Override
    public void checkHistory(RecordedHistory history, Consumer<String> violations) {
        for (Call pause : history.calls()) {
            if (pause.request() instanceof Request.InjectFault fault && fault.kind() == FaultKind.ZOMBIE_PAUSE) {
                List<Call> answers = history.calls().stream()
                        .filter(call -> call.client().equals(Call.RAW_CLIENT_PREFIX + fault.target()))
                        .filter(call ->
                                call.startMicros() > pause.startMicros() && !(call.result() instanceof Result.Unknown))
                        .toList();
                if (answers.stream().noneMatch(call -> call.startMicros() < pause.endMicros())) {
                    violations.accept("the node answered no call that was sent during " + pause);
                }
                answers.stream()
                        .filter(call -> !call.wasRefusedWith(ErrorReason.NOT_OWNER)
                                && !call.wasRefusedWith(ErrorReason.CONTAINER_UNAVAILABLE))
                        .forEach(call -> violations.accept("a fenced owner answered " + call));
            }
        }
    }
}
