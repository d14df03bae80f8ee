package io.epochstore.objectstore.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Set;

/** A lifecycle rule, or an Intelligent-Tiering configuration, which selects objects in the same way. */
record BucketRule(S3Xml element) {
    /** A GET fails in these storage classes until the object is restored. */
    private static final Set<String> ARCHIVE_CLASSES = Set.of("GLACIER", "DEEP_ARCHIVE");

    /** Returns whether the rule can select an object under {@code keyPrefix}. No object of a cluster has a tag. */
    boolean selectsAnyObject(String keyPrefix) {
        String rulePrefix = getFilter().getText("Prefix");
        return element.getText("Status").equals("Enabled")
                && getFilter().getChildren("Tag").isEmpty()
                && (keyPrefix.startsWith(rulePrefix) || rulePrefix.startsWith(keyPrefix));
    }

    boolean selectsAllObjects(String keyPrefix) {
        return selectsAnyObject(keyPrefix)
                && keyPrefix.startsWith(getFilter().getText("Prefix"))
                && isAbsentOrZero(getFilter().getText("ObjectSizeGreaterThan"))
                && isAbsentOrZero(getFilter().getText("ObjectSizeLessThan"));
    }

    /**
     * Returns the text by which the rule's id states that the operator has checked its filter. It is in the rule, so that it holds
     * for every process and no other rule, and depends on the filter, so that a change of that ends it.
     */
    String computeAcceptanceMarker() {
        S3Xml filter = getFilter();
        String conditions = String.join(
                "/",
                filter.getText("ObjectSizeGreaterThan"),
                filter.getText("ObjectSizeLessThan"),
                filter.getText("Prefix"));
        return "epochstore-accepted-" + Hashing.crc32c().hashString(conditions, UTF_8);
    }

    boolean expiresOrArchivesObjects() {
        return element.getChildren("Expiration").stream()
                        .anyMatch(expiration -> !expiration.getText("Days").isEmpty()
                                || !expiration.getText("Date").isEmpty())
                || ARCHIVE_CLASSES.stream().anyMatch(this::hasTransition);
    }

    boolean hasTransition(String storageClass) {
        return element.getChildren("Transition").stream()
                .anyMatch(transition -> transition.getText("StorageClass").equals(storageClass));
    }

    /** A key has only one version, so a rule that retains the newest noncurrent versions expires nothing. */
    boolean expiresDeletedObjects() {
        return element.getChildren("NoncurrentVersionExpiration").stream()
                .anyMatch(expiration -> isAbsentOrZero(expiration.getText("NewerNoncurrentVersions")));
    }

    boolean expiresDeleteMarkers() {
        return element.getChildren("Expiration").stream()
                .anyMatch(expiration ->
                        expiration.getText("ExpiredObjectDeleteMarker").equals("true"));
    }

    /** The conditions are in the rule itself, in its Filter, or in that element's And. */
    private S3Xml getFilter() {
        S3Xml filter = element.getChildren("Filter").stream().findFirst().orElse(element);
        return filter.getChildren("And").stream().findFirst().orElse(filter);
    }

    private static boolean isAbsentOrZero(String number) {
        return number.isEmpty() || number.equals("0");
    }
}
