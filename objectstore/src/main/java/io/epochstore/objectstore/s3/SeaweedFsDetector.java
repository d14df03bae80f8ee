package io.epochstore.objectstore.s3;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;

/** Recognizes the responses of SeaweedFS. */
final class SeaweedFsDetector {
    private SeaweedFsDetector() {}

    static boolean isSeaweedFs(HttpResponse response) {
        return response.headers().get(HttpHeaderNames.SERVER, "").startsWith("SeaweedFS");
    }
}
