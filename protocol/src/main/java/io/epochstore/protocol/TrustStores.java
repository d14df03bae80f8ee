package io.epochstore.protocol;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.Collection;

/** Builds the trust stores of nodes and clients. */
public final class TrustStores {
    /** The type of every trust store. */
    public static final String TYPE = "JKS";

    private TrustStores() {}

    /** Keeps all {@code authorities}. gRPC and ZooKeeper keep only one for each subject, which two may share in a rotation. */
    public static KeyStore createTrustStore(Collection<? extends Certificate> authorities)
            throws IOException, GeneralSecurityException {
        KeyStore trustStore = KeyStore.getInstance(TYPE);
        trustStore.load(null, null);
        for (Certificate authority : authorities) {
            trustStore.setCertificateEntry(Integer.toString(trustStore.size()), authority);
        }
        return trustStore;
    }
}
