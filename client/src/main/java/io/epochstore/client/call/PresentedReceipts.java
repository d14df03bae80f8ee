package io.epochstore.client.call;

import io.epochstore.protocol.v1.Receipt;
import java.util.List;

/** The receipts that a call presents in its headers, and that its response replaces. */
public interface PresentedReceipts {
    List<Receipt> getReceipts();

    /** Applies the response to a call that has presented {@code presented}. */
    void replaceReceipts(List<Receipt> presented, Receipt issued);
}
