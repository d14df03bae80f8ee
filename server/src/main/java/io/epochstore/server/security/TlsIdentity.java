package io.epochstore.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.apache.zookeeper.util.PemReader;

/** A process's private key and certificate chain, and the certificate authorities that it trusts. Thread-safe. */
public final class TlsIdentity {
    private final Path identityFile;
    private final Path authorityFile;
    private final KeyManagerFactory keys;
    private final TrustManagerFactory authorities;
    private final String principal;

    private TlsIdentity(Path identityFile, Path authorityFile) throws IOException, GeneralSecurityException {
        this.identityFile = identityFile;
        this.authorityFile = authorityFile;
        keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(PemReader.loadKeyStore(identityFile.toFile(), identityFile.toFile(), Optional.empty()), new char[0]);
        checkArgument(
                !PemReader.readCertificateChain(authorityFile.toFile()).isEmpty(),
                "%s contains no PEM certificate",
                authorityFile);
        authorities = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        authorities.init(PemReader.loadTrustStore(authorityFile.toFile()));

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

    /** Returns the ZooKeeper properties, with keys that start with {@code prefix}, that select this identity. */
    public Map<String, String> toZooKeeperProperties(String prefix) {
        return Map.of(
                prefix + "keyStore.location",
                identityFile.toString(),
                prefix + "keyStore.type",
                "PEM",
                prefix + "trustStore.location",
                authorityFile.toString(),
                prefix + "trustStore.type",
                "PEM");
    }
}
