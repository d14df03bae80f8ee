package io.epochstore.cli.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.core.bucket.BucketEditor;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.Environment;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The checks of a bucket's server and settings, and the option that overrides them. */
public final class BucketSafetyOption {
    @Option(
            names = "--accept-unsafe-bucket",
            description =
                    "Use a bucket although its server or a setting, other than a rule that expires or archives objects, loses data, leaks space or cannot be read.")
    private boolean unsafeBucketAccepted;

    private StorageClass storageClass = StorageClass.STANDARD;

    /** Makes later checks cover the objects that this process creates in {@code newClass}. */
    void setStorageClass(StorageClass newClass) {
        storageClass = newClass;
    }

    /** Throws if a bucket of {@code stores}, which may be empty, is on a server that would lose data. No option waives this. Blocks. */
    public static void verifyNewStore(S3Stores stores) {
        List<String> findings = new ArrayList<>(stores.findUnsafeServers());
        findings.addAll(stores.findIgnoredChecksums());
        checkArgument(findings.isEmpty(), "%s", String.join("; ", findings));
        stores.verifyAtomicCreate();
    }

    /** Throws if {@code editor} must not give the buckets at {@code uris} to a cluster, and passes it the option. Blocks. */
    public void verifyNewBuckets(BucketEditor editor, List<StoreUri> uris, Environment environment) {
        editor.setUnsafeAccepted(unsafeBucketAccepted);
        for (StoreUri uri : uris) {
            try (S3Stores stores = S3Stores.open(List.of(uri), environment, ByteBufAllocator.DEFAULT, "bucket")) {
                var probes = new ProbeObjects(stores.getRetryingStore(), environment);
                String key = probes.generateKey();
                probes.bucket().create(key, Unpooled.wrappedBuffer(new byte[1]));
                try {
                    verifySafety(stores, key, environment);
                } finally {
                    probes.deleteObjects(List.of(key));
                }
            }
        }
    }

    /** Throws if a bucket of {@code stores}, each of which has {@code existingKey}, is unsafe. Blocks. */
    void verifySafety(S3Stores stores, String existingKey, Environment environment) {
        CompletableFuture<List<String>> inspection =
                environment.scheduler().fork("inspect-store", () -> inspectAndProbeStore(stores, existingKey));
        stores.verifyAtomicCreate();
        verifyInspection(stores, environment.scheduler().await(inspection));
    }

    /** Like {@link #verifySafety}, without the checks that write. */
    void verifySettings(S3Stores stores, String existingKey) {
        verifyInspection(stores, inspectStore(stores, existingKey));
    }

    /** Throws if a bucket of {@code stores} has a rule that expires or archives live objects. Blocks. */
    public void verifyLifecycleRules(S3Stores stores) {
        if (unsafeBucketAccepted) {
            verifyReadableRules(stores);
        } else {
            verifyFindings(stores.findExpiringRules());
            verifyFindings(stores.findArchiveTiers(storageClass));
        }
    }

    /** The check that remains for an accepted bucket, since the acceptance cannot cover a rule that is added later. Blocks. */
    void verifyReadableRules(S3Stores stores) {
        List<String> findings = stores.findReadableRules(storageClass);
        checkArgument(findings.isEmpty(), "%s", String.join("; ", findings));
    }

    /** Throws if the server of a bucket of {@code stores} is known to lose data. Only reads. Blocks. */
    void verifyServers(S3Stores stores) {
        if (!unsafeBucketAccepted) {
            verifyFindings(stores.findUnsafeServers());
        }
    }

    /** Throws if a bucket of {@code stores} accepts a PUT with a wrong checksum. Blocks. */
    void verifyChecksums(S3Stores stores) {
        if (!unsafeBucketAccepted) {
            verifyFindings(stores.findIgnoredChecksums());
        }
    }

    private void verifyInspection(S3Stores stores, List<String> findings) {
        if (unsafeBucketAccepted && !findings.isEmpty()) {
            verifyReadableRules(stores);
        }
        verifyFindings(findings);
    }

    private void verifyFindings(List<String> findings) {
        checkArgument(
                findings.isEmpty() || unsafeBucketAccepted,
                "%s; correct the store, its settings or its permissions, or pass --accept-unsafe-bucket",
                String.join("; ", findings));
        findings.forEach(
                finding -> LoggerFactory.getLogger(BucketSafetyOption.class).warn("{}", finding));
    }

    private List<String> inspectAndProbeStore(S3Stores stores, String existingKey) {
        return runChecks(List.of(() -> inspectStore(stores, existingKey), stores::findIgnoredChecksums));
    }

    private List<String> inspectStore(S3Stores stores, String existingKey) {
        return runChecks(List.of(
                stores::findUnsafeServers,
                () -> stores.findUnsafeSettings(existingKey),
                () -> stores.findArchiveTiers(storageClass)));
    }

    private List<String> runChecks(List<Supplier<List<String>>> checks) {
        List<String> findings = new ArrayList<>();
        try {
            checks.forEach(check -> findings.addAll(check.get()));
        } catch (ObjectStoreException failure) {
            if (!unsafeBucketAccepted) {
                throw failure;
            }
            findings.add("cannot check the store: " + failure.getMessage());
        }
        return findings;
    }
}
