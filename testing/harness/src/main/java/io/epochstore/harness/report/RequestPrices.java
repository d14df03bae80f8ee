package io.epochstore.harness.report;

import io.epochstore.emulator.control.LatencyProfile;
import io.epochstore.harness.store.StoreTraffic;

/** The assumed request prices, in dollars. A listing costs as much as a PUT, and a deletion is free. */
record RequestPrices(double perThousandPuts, double perThousandGets, double perWrittenGb, double perReadGb) {
    private static final RequestPrices STANDARD = new RequestPrices(0.005, 0.0004, 0, 0);
    private static final RequestPrices EXPRESS = new RequestPrices(0.00113, 0.00003, 0.0032, 0.0006);

    static RequestPrices forProfile(String profileName) {
        return LatencyProfile.parse(profileName) == LatencyProfile.S3_EXPRESS ? EXPRESS : STANDARD;
    }

    double computeDollars(StoreTraffic traffic) {
        return ((traffic.putCount() + traffic.listCount()) * perThousandPuts + traffic.getCount() * perThousandGets)
                        / 1e3
                + (traffic.writtenBytes() * perWrittenGb + traffic.readBytes() * perReadGb) / 1e9;
    }
}
