package io.epochstore.objectstore.s3;

import io.epochstore.objectstore.ObjectStoreException;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Looks for settings of one bucket that lose data or leak space. Blocks; not thread-safe. */
final class BucketInspector {
    /** A GET fails in these storage classes until the object is restored. */
    private static final Set<String> ARCHIVE_CLASSES = Set.of("GLACIER", "DEEP_ARCHIVE");

    /** Amazon S3 reserves this suffix for directory buckets, which have neither versions nor replicas. */
    private static final String DIRECTORY_BUCKET_SUFFIX = "--x-s3";

    private final BucketClient bucket;
    private final List<BucketFinding> findings = new ArrayList<>();

    BucketInspector(BucketClient bucket) {
        this.bucket = bucket;
    }

    List<BucketFinding> inspectSettings(String existingKey) {
        if (bucket.getUri().bucket().endsWith(DIRECTORY_BUCKET_SUFFIX)) {
            addFinding(
                    false,
                    "cannot check lifecycle rules: the zonal endpoint of a directory bucket does not serve them");
            return List.copyOf(findings);
        }
        String prefix = bucket.getUri().prefix();
        List<S3Xml> rules =
                readSetting("lifecycle rules", () -> readConfiguration("lifecycle", "LifecycleConfiguration")).stream()
                        .flatMap(lifecycle -> lifecycle.getChildren("Rule").stream())
                        .filter(BucketInspector::isActive)
                        .toList();
        for (S3Xml rule : rules) {
            if (removesObjects(rule)
                    && (prefix.startsWith(getPrefix(rule)) || getPrefix(rule).startsWith(prefix))) {
                addFinding(true, "lifecycle rule '" + rule.getText("ID") + "' expires or archives live objects");
            }
        }
        boolean versioned = readSetting("versioning", () -> readConfiguration("versioning", "VersioningConfiguration"))
                .filter(versioning -> versioning.getText("Status").equals("Enabled"))
                .isPresent();
        if (versioned
                && rules.stream()
                        .noneMatch(rule -> prefix.startsWith(getPrefix(rule))
                                && !rule.getChildren("NoncurrentVersionExpiration")
                                        .isEmpty())) {
            addFinding(
                    false,
                    "versioning is enabled and no lifecycle rule expires noncurrent versions, so deletes free no space");
        }
        if (readSetting("replication status", () -> readReplicationStatus(existingKey))
                .equals(Optional.of("REPLICA"))) {
            addFinding(
                    true, "it is an asynchronous replica, which can lack objects and cannot fence the source's nodes");
        }
        return List.copyOf(findings);
    }

    /** No object of a cluster has a tag, so a rule that requires one matches nothing. */
    private static boolean isActive(S3Xml rule) {
        return rule.getText("Status").equals("Enabled")
                && getFilter(rule).getChildren("Tag").isEmpty();
    }

    private static boolean removesObjects(S3Xml rule) {
        return rule.getChildren("Expiration").stream()
                        .anyMatch(expiration -> !expiration.getText("Days").isEmpty()
                                || !expiration.getText("Date").isEmpty())
                || rule.getChildren("Transition").stream()
                        .anyMatch(transition -> ARCHIVE_CLASSES.contains(transition.getText("StorageClass")));
    }

    private static String getPrefix(S3Xml rule) {
        return getFilter(rule).getText("Prefix");
    }

    /** A rule's conditions are in the rule itself, in its Filter, or in that element's And. */
    private static S3Xml getFilter(S3Xml rule) {
        S3Xml filter = rule.getChildren("Filter").stream().findFirst().orElse(rule);
        return filter.getChildren("And").stream().findFirst().orElse(filter);
    }

    /** Returns a configuration document of the bucket, or empty if it has none or the store lacks the feature. */
    private Optional<S3Xml> readConfiguration(String subresource, String rootName) {
        S3Request request = bucket.newBucketRequest(HttpMethod.GET).putParameter(subresource, "");
        return bucket.executeCall(new S3Call<>(
                "GET", "?" + subresource, request, response -> S3Responses.decodeConfiguration(response, rootName)));
    }

    private Optional<String> readReplicationStatus(String key) {
        return bucket.executeCall(new S3Call<>(
                "GET", key, bucket.newObjectRequest(HttpMethod.GET, key), S3Responses::decodeReplicationStatus));
    }

    private <T> Optional<T> readSetting(String description, Supplier<Optional<T>> request) {
        try {
            return request.get();
        } catch (ObjectStoreException failure) {
            addFinding(false, "cannot check " + description + ": " + failure.getMessage());
            return Optional.empty();
        }
    }

    private void addFinding(boolean unsafe, String message) {
        findings.add(new BucketFinding(unsafe, "bucket " + bucket.getUri().bucket() + ": " + message));
    }
}
