package io.epochstore.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.protocol.TrustStores;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.apache.zookeeper.util.PemReader;

/** A process's private key and certificate chain, and the certificate authorities that it trusts. Thread-safe. */
public final class TlsIdentity {
    private final Path identityFile;
    private final KeyStore trustStore;
    private final SSLContext context;
    private final KeyManagerFactory keys;
    private final TrustManagerFactory authorities;
    private final String principal;

    private TlsIdentity(Path identityFile, Path authorityFile) throws IOException, GeneralSecurityException {
        this.identityFile = identityFile;
        keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(PemReader.loadKeyStore(identityFile.toFile(), identityFile.toFile(), Optional.empty()), new char[0]);
        trustStore = TrustStores.createTrustStore(PemReader.readCertificateChain(authorityFile.toFile()));
        checkArgument(trustStore.size() > 0, "%s contains no PEM certificate", authorityFile);
        authorities = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        authorities.init(trustStore);
        context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), authorities.getTrustManagers(), null);

        // Peers apply this check to the certificate, so an expired or foreign one is reported here first.
        X509Certificate[] chain =
                PemReader.readCertificateChain(identityFile.toFile()).toArray(X509Certificate[]::new);
        ((X509TrustManager) authorities.getTrustManagers()[0])
                .checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
        principal = findPrincipal(chain[0])
                .orElseThrow(() -> new GeneralSecurityException("the subject needs exactly one common name"));
    }

    /**
     * Reads and verifies an identity.
     *
     * @param identityFile PEM: an unencrypted PKCS #8 key, and a chain that is valid for servers and for clients
     * @param authorityFile PEM: the certificates of all trusted authorities
     * @throws IllegalArgumentException if a file has no such content, or no authority has issued the chain
     */
    public static TlsIdentity load(Path identityFile, Path authorityFile) throws IOException {
        try {
            return new TlsIdentity(identityFile, authorityFile);
        } catch (GeneralSecurityException invalid) {
            throw new IllegalArgumentException(
                    "%s is not a PKCS #8 key with a valid certificate from an authority in %s: %s"
                            .formatted(identityFile, authorityFile, invalid.getMessage()),
                    invalid);
        }
    }

    /** Returns the common name of the subject of {@code certificate}, or empty unless there is exactly one. */
    static Optional<String> findPrincipal(X509Certificate certificate) {
        try {
            List<String> names = new LdapName(
                            certificate.getSubjectX500Principal().getName())
                    .getRdns().stream()
                            .filter(part -> part.getType().equals("CN"))
                            .map(part -> part.getValue().toString())
                            .toList();
            return names.size() == 1 ? Optional.of(names.getFirst()) : Optional.empty();
        } catch (InvalidNameException _) {
            return Optional.empty();
        }
    }

    public KeyManagerFactory getKeys() {
        return keys;
    }

    public TrustManagerFactory getAuthorities() {
        return authorities;
    }

    /** Returns the name under which other processes know this one. */
    String getPrincipal() {
        return principal;
    }

    SSLContext getContext() {
        return context;
    }

    /**
     * Writes the authorities to {@code trustStoreFile}, and returns the properties that select this identity for all ports of a
     * ZooKeeper server.
     */
    public Map<String, String> exportToZooKeeper(Path trustStoreFile) throws IOException {
        try (OutputStream output = Files.newOutputStream(trustStoreFile)) {
            trustStore.store(output, new char[0]);
        } catch (GeneralSecurityException failure) {
            throw new IOException("cannot write " + trustStoreFile, failure);
        }
        Map<String, String> properties = new HashMap<>();
        for (String prefix : List.of("ssl.", "ssl.quorum.")) {
            properties.put(prefix + "keyStore.location", identityFile.toString());
            properties.put(prefix + "keyStore.type", "PEM");
            properties.put(
                    prefix + "trustStore.location",
                    trustStoreFile.toAbsolutePath().toString());
            properties.put(prefix + "trustStore.type", TrustStores.TYPE);
        }
        return properties;
    }
}
