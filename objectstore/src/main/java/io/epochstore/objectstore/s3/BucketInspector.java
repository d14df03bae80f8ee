package io.epochstore.objectstore.s3;

import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ProbeObjects;
import io.epochstore.objectstore.RetryPolicy;
import io.epochstore.objectstore.StorageClass;
import io.epochstore.objectstore.s3.MinioDetector.Mode;
import io.epochstore.runtime.Environment;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Looks for settings of one bucket that lose data or leak space. A setting that the store refuses to return counts as
 * one of them, unless the store does not implement it. Blocks; for one use.
 */
final class BucketInspector {
    /** Amazon S3 reserves this suffix for directory buckets, which have neither versions nor replicas. */
    private static final String DIRECTORY_BUCKET_SUFFIX = "--x-s3";

    private final BucketClient client;
    private final Environment environment;
    private final String keyPrefix;
    private final List<String> findings = new ArrayList<>();

    BucketInspector(BucketClient client, Environment environment) {
        this.client = client;
        this.environment = environment;
        this.keyPrefix = client.getUri().prefix();
    }

    /** Returns a message for each unsafe setting. The bucket must have the small object {@code existingKey}. */
    List<String> findUnsafeSettings(String existingKey) {
        if (client.getUri().bucket().endsWith(DIRECTORY_BUCKET_SUFFIX)) {
            addFinding("cannot check lifecycle rules: the zonal endpoint of a directory bucket does not serve them");
            return findings;
        }
        checkReplication(existingKey);
        try {
            List<BucketRule> lifecycleRules = readLifecycleRules();
            checkExpiration(lifecycleRules);
            checkVersioning(lifecycleRules);
            if (lifecycleRules.stream().anyMatch(rule -> rule.hasTransition("INTELLIGENT_TIERING"))) {
                var _ = findArchiveTiers();
            }
        } catch (ObjectStoreException failure) {
            if (failure.isRetryable()) {
                throw failure;
            }
            addFinding("cannot check its settings: " + failure.getMessage());
        }
        return findings;
    }

    /** Returns a message for each lifecycle rule that expires or archives live objects. */
    List<String> findExpiringRules() {
        checkExpiration(readLifecycleRules());
        return findings;
    }

    /** Returns a message for each configuration that archives objects of the class Intelligent-Tiering. */
    List<String> findArchiveTiers() {
        readTieringConfigurations().ifPresent(configurations -> {
            checkArchiveTiers(configurations);
            if (configurations.getText("IsTruncated").equals("true")) {
                addFinding("cannot check more than one page of Intelligent-Tiering configurations");
            }
        });
        return findings;
    }

    /** Returns a message for each rule that is readable now, and expires or archives objects created in {@code storageClass}. */
    List<String> findReadableRules(StorageClass storageClass) {
        if (client.getUri().bucket().endsWith(DIRECTORY_BUCKET_SUFFIX)) {
            return findings;
        }
        try {
            List<BucketRule> lifecycleRules = readLifecycleRules();
            checkExpiration(lifecycleRules);
            if (storageClass == StorageClass.INTELLIGENT_TIERING
                    || lifecycleRules.stream().anyMatch(rule -> rule.hasTransition("INTELLIGENT_TIERING"))) {
                readTieringConfigurations().ifPresent(this::checkArchiveTiers);
            }
        } catch (ObjectStoreException _) {
            // The operator has accepted settings that cannot be read.
        }
        return findings;
    }

    /** Returns a message if the server is SeaweedFS, or may be distributed MinIO. */
    List<String> findUnsafeServer() {
        String absentKey = ProbeObjects.KEY_PREFIX + "server";
        var identityCall = new S3Call<>(
                "GET", absentKey, client.newObjectRequest(HttpMethod.GET, absentKey), MinioDetector::decodeIsMinio);
        String path = MinioDetector.DISTRIBUTED_MODE_PATH;
        var modeCall = new S3Call<>("GET", path, new S3Request(HttpMethod.GET, path), MinioDetector::decodeMode);
        Mode mode = executeWithRetries(identityCall) || detectHiddenMinio(absentKey)
                ? executeWithRetries(modeCall)
                : Mode.SINGLE_SERVER;
        if (mode == Mode.UNKNOWN) {
            addFinding("it may be on distributed MinIO, which is unsupported: a proxy does not forward GET " + path
                    + " and its response, which show the mode");
        } else if (mode == Mode.DISTRIBUTED) {
            addFinding("it is on distributed MinIO, which is unsupported: after a power loss or a loss of quorum,"
                    + " it can lose confirmed objects and accept two creates of one key");
        }
        if (client.isSeaweedFsDetected()) {
            addFinding("it is on SeaweedFS, which is unsupported: it can lose confirmed objects in a power loss,"
                    + " and when it removes an empty directory");
        }
        return findings;
    }

    /** A server that rejects {@code absentKey} too shows nothing by that. */
    private boolean detectHiddenMinio(String absentKey) {
        boolean isMinio =
                MinioDetector.REJECTED_KEYS.stream().allMatch(this::isKeyRejected) && !isKeyRejected(absentKey);
        if (isMinio) {
            client.recordMinio();
        }
        return isMinio;
    }

    private boolean isKeyRejected(String key) {
        return executeWithRetries(new S3Call<>(
                "GET", key, client.newObjectRequest(HttpMethod.GET, key), MinioDetector::decodeIsRejected));
    }

    private List<BucketRule> readLifecycleRules() {
        return readConfiguration("lifecycle", "LifecycleConfiguration")
                .map(lifecycle -> selectRules(lifecycle, "Rule"))
                .orElse(List.of());
    }

    private Optional<S3Xml> readTieringConfigurations() {
        // Servers differ in the name of this document's root element.
        return readConfiguration("intelligent-tiering", "List.*IntelligentTieringConfigurations.*");
    }

    private void checkReplication(String key) {
        S3Request request = client.newObjectRequest(HttpMethod.GET, key);
        if (executeWithRetries(new S3Call<>("GET", key, request, S3Responses::decodeReplicationStatus))
                .equals(Optional.of("REPLICA"))) {
            addFinding("it is an asynchronous replica, which can lack objects and cannot fence the source's nodes");
        }
    }

    private void checkExpiration(List<BucketRule> lifecycleRules) {
        for (BucketRule rule : lifecycleRules) {
            if (rule.expiresOrArchivesObjects()) {
                addRuleFinding("lifecycle rule '%s' expires or archives live objects", rule, "ID");
            }
        }
    }

    private void checkVersioning(List<BucketRule> lifecycleRules) {
        String status = readConfiguration("versioning", "VersioningConfiguration")
                .map(versioning -> versioning.getText("Status"))
                .orElse("");
        List<BucketRule> rules = lifecycleRules.stream()
                .filter(rule -> rule.selectsAllObjects(keyPrefix))
                .toList();
        if (status.equals("Enabled") && rules.stream().noneMatch(BucketRule::expiresDeletedObjects)) {
            addFinding(
                    "versioning is enabled and no lifecycle rule expires all noncurrent versions and their delete markers,"
                            + " so deletes free no space");
        } else if (List.of("Enabled", "Suspended").contains(status)
                && rules.stream().noneMatch(BucketRule::expiresDeleteMarkers)) {
            addFinding("versioning has the status " + status + " and no lifecycle rule sets ExpiredObjectDeleteMarker"
                    + " for all objects, so each delete leaves a permanent delete marker");
        }
    }

    /** An Intelligent-Tiering configuration exists only to enable archive tiers. */
    private void checkArchiveTiers(S3Xml configurations) {
        for (BucketRule rule : selectRules(configurations, "IntelligentTieringConfiguration")) {
            addRuleFinding("Intelligent-Tiering configuration '%s' archives live objects", rule, "Id");
        }
    }

    private List<BucketRule> selectRules(S3Xml document, String elementName) {
        return document.getChildren(elementName).stream()
                .map(BucketRule::new)
                .filter(rule -> rule.selectsAnyObject(keyPrefix))
                .toList();
    }

    private Optional<S3Xml> readConfiguration(String subresource, String rootNamePattern) {
        S3Request request = client.newBucketRequest(HttpMethod.GET).putParameter(subresource, "");
        return executeWithRetries(new S3Call<>(
                "GET",
                "?" + subresource,
                request,
                response -> S3Responses.decodeConfiguration(response, rootNamePattern)));
    }

    private <T> T executeWithRetries(S3Call<T> call) {
        return RetryPolicy.BOUNDED.callWithRetries(environment, _ -> client.executeCall(call));
    }

    private void addRuleFinding(String template, BucketRule rule, String idElementName) {
        String ruleId = rule.element().getText(idElementName);
        String marker = rule.computeAcceptanceMarker();
        if (!ruleId.contains(marker)) {
            addFinding(template.formatted(ruleId) + " (no option accepts it: remove it, or add " + marker
                    + " to its id if it selects no object of Epochstore)");
        }
    }

    private void addFinding(String message) {
        findings.add("bucket " + client.getUri().bucket() + ": " + message);
    }
}
