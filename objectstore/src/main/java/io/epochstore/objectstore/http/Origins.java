package io.epochstore.objectstore.http;

import com.google.common.base.Ascii;
import com.google.common.net.InetAddresses;
import java.net.URI;

/** Properties of the scheme, host and port of an HTTP URL. */
public final class Origins {
    private Origins() {}

    /** Decides without a name lookup. */
    public static boolean isLoopback(URI url) {
        String host = Ascii.toLowerCase(url.getHost());
        return ("." + host).endsWith(".localhost")
                || (InetAddresses.isUriInetAddress(host)
                        && InetAddresses.forUriString(host).isLoopbackAddress());
    }

    static boolean isSecure(URI url) {
        return url.getScheme().equals("https");
    }

    static int getPort(URI url) {
        return url.getPort() >= 0 ? url.getPort() : isSecure(url) ? 443 : 80;
    }
}
