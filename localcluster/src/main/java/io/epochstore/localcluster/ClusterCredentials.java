package io.epochstore.localcluster;

import io.epochstore.client.ClientCredentials;
import io.grpc.ChannelCredentials;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;

/**
 * A temporary certificate authority and the identities and tokens of a {@link LocalCluster}. They are files in a new
 * directory that only this user can read.
 */
public final class ClusterCredentials {
    private static final Duration VALIDITY = Duration.ofDays(30);

    /** The JDK needs a password to read a trust store, which holds no secret. */
    private static final String TRUST_STORE_PASSWORD = "public";

    private final Path directory;
    private final int nodeCount;
    private final X509Bundle authority;
    private final Path serverIdentity;
    private final Path adminIdentity;
    private final String emulatorToken = UUID.randomUUID().toString();

    /** Generates the credentials of {@code nodeCount} nodes and of an administrator below {@code parentDirectory}. */
    public ClusterCredentials(Path parentDirectory, int nodeCount) throws IOException {
        this.directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "credentials");
        this.nodeCount = nodeCount;
        authority = buildCertificate(createBuilder("authority").setIsCertificateAuthority(true)::buildSelfSigned);
        Files.writeString(getAuthorityFile(), authority.getCertificatePEM());
        writeTrustStore();
        serverIdentity = issueIdentity("node");
        adminIdentity = issueIdentity("admin");
        Files.writeString(getEmulatorTokenFile(), emulatorToken);
        Files.writeString(getNodeConfigFile(), "grant: admin admin\n");
    }

    /** Returns a new PEM file with a key and a certificate for {@code principal} and the cluster's addresses. */
    public Path issueIdentity(String principal) throws IOException {
        CertificateBuilder builder = createBuilder(principal)
                .addExtendedKeyUsageServerAuth()
                .addExtendedKeyUsageClientAuth()
                .addSanIpAddress("127.0.0.1")
                // A ZooKeeper client verifies the name from a reverse look-up of the server's address.
                .addSanDnsName(InetAddress.ofLiteral("127.0.0.1").getHostName());
        for (int index = 0; index < nodeCount; index++) {
            builder.addSanIpAddress(NodeProxies.getNodeHost(index));
        }
        X509Bundle identity = buildCertificate(() -> builder.buildIssuedBy(authority));
        return Files.writeString(
                directory.resolve(principal + ".pem"), identity.getPrivateKeyPEM() + identity.getCertificatePEM());
    }

    public Path getAuthorityFile() {
        return directory.resolve("ca.pem");
    }

    /** Returns the nodes' configuration file, which a caller may rewrite before they start. */
    public Path getNodeConfigFile() {
        return directory.resolve("node.yaml");
    }

    /** Returns the system properties with which a JVM trusts the emulator. */
    public Map<String, String> getTrustProperties() {
        return Map.of(
                "javax.net.ssl.trustStore",
                getTrustStoreFile().toString(),
                "javax.net.ssl.trustStorePassword",
                TRUST_STORE_PASSWORD);
    }

    public String getEmulatorToken() {
        return emulatorToken;
    }

    Path getEmulatorTokenFile() {
        return directory.resolve("emulator.token");
    }

    List<String> getListenerArguments() {
        return List.of(
                "--tls-identity",
                serverIdentity.toString(),
                "--tls-ca",
                getAuthorityFile().toString());
    }

    ChannelCredentials loadAdminCredentials() {
        try {
            return ClientCredentials.ofCertificate(getAuthorityFile(), adminIdentity);
        } catch (IOException e) {
            throw new ClusterException("cannot read " + adminIdentity, e);
        }
    }

    private Path getTrustStoreFile() {
        return directory.resolve("ca.p12");
    }

    private void writeTrustStore() throws IOException {
        try (OutputStream output = Files.newOutputStream(getTrustStoreFile())) {
            KeyStore store = KeyStore.getInstance("PKCS12");
            store.load(null, null);
            store.setCertificateEntry("authority", authority.getCertificate());
            store.store(output, TRUST_STORE_PASSWORD.toCharArray());
        } catch (GeneralSecurityException e) {
            throw new ClusterException("cannot write " + getTrustStoreFile(), e);
        }
    }

    private static CertificateBuilder createBuilder(String commonName) {
        Instant now = Instant.now();
        return new CertificateBuilder()
                .subject("CN=" + commonName)
                .notBefore(now.minus(Duration.ofDays(1)))
                .notAfter(now.plus(VALIDITY));
    }

    private static X509Bundle buildCertificate(Callable<X509Bundle> build) {
        try {
            return build.call();
        } catch (Exception e) {
            throw new ClusterException("cannot generate a certificate", e);
        }
    }
}
