package io.epochstore.client.route;

import io.epochstore.client.call.PresentedReceipts;
import io.epochstore.client.call.UnaryMethod;
import io.epochstore.protocol.Receipts;
import io.epochstore.protocol.v1.ErrorDetail;
import io.epochstore.protocol.v1.ErrorReason;
import io.epochstore.protocol.v1.Receipt;
import io.epochstore.protocol.v1.SegmentServiceGrpc;
import io.epochstore.protocol.v1.VerifyReceiptsRequest;
import io.epochstore.protocol.v1.VerifyReceiptsResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of everything that the client has seen of one container. Usually that is one. A receipt of another claim joins
 * it until an owner has confirmed that it has the commits of both. Confined to the event loop.
 */
public final class ContainerReceipts implements PresentedReceipts {
    private static final UnaryMethod<VerifyReceiptsRequest, VerifyReceiptsResponse> VERIFY_RECEIPTS =
            UnaryMethod.ofQuery(SegmentServiceGrpc.getVerifyReceiptsMethod(), VerifyReceiptsResponse::getError);

    private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration MIN_VERIFICATION_INTERVAL = Duration.ofSeconds(1);

    private final Destination owner;

    /** In the order of their claims' arrival. */
    private final List<Receipt> receipts = new ArrayList<>(1);

    private boolean verifying;
    private @Nullable ErrorDetail loss;

    ContainerReceipts(Destination owner) {
        this.owner = owner;
    }

    @Override
    public List<Receipt> getReceipts() {
        return List.copyOf(receipts);
    }

    /** Returns the refusal of these receipts, until an owner accepts them. */
    @Nullable
    public ErrorDetail getLoss() {
        return loss;
    }

    void recordError(ErrorDetail error) {
        if (error.getReason() == ErrorReason.COMMIT_LOST) {
            loss = error;
        }
    }

    @Override
    public void replaceReceipts(List<Receipt> presented, Receipt issued) {
        if (Receipts.isIntact(issued)) {
            receipts.removeIf(receipt -> presented.contains(receipt) && !hasSameClaim(receipt, issued));
            mergeReceipt(issued);
            loss = null;
        }
    }

    /** Adds a receipt from a stream, which has not checked the earlier ones, and has them checked in the background. */
    public void addReceipt(CallDispatcher dispatcher, Receipt receipt) {
        mergeReceipt(receipt);
        if (receipts.size() > 1) {
            startVerification(dispatcher);
        }
    }

    /** Has the owner check the receipts in the background, unless a check has just run. */
    public void startVerification(CallDispatcher dispatcher) {
        if (!receipts.isEmpty() && !verifying) {
            verifying = true;
            VerifyReceiptsRequest request = VerifyReceiptsRequest.newBuilder()
                    .setContainerId(receipts.get(0).getContainerId())
                    .build();
            var unused = UnaryOperation.send(dispatcher, () -> owner, VERIFY_RECEIPTS, request, VERIFICATION_TIMEOUT)
                    .whenComplete((response, failure) ->
                            dispatcher.getLoop().schedule(MIN_VERIFICATION_INTERVAL, () -> verifying = false));
        }
    }

    private void mergeReceipt(Receipt added) {
        for (int index = 0; index < receipts.size(); index++) {
            Receipt known = receipts.get(index);
            if (hasSameClaim(known, added)) {
                receipts.set(index, added.getLogOffset() > known.getLogOffset() ? added : known);
                return;
            }
        }
        if (receipts.size() == Receipts.MAX_PER_CONTAINER) {
            receipts.remove(receipts.size() - 1);
        }
        receipts.add(added);
    }

    private static boolean hasSameClaim(Receipt first, Receipt second) {
        return first.getEpoch() == second.getEpoch() && first.getClaimId() == second.getClaimId();
    }
}
