package io.epochstore.objectstore;

import com.google.common.collect.Lists;
import io.epochstore.runtime.Environment;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The temporary objects with which a process tests one bucket. Each key holds its creation time, so that any
 * process can delete what a crashed one left. Thread-safe; requests block.
 */
public record ProbeObjects(ObjectStore bucket, Environment environment) {
    public static final String KEY_PREFIX = "probe/";

    /** The key that running nodes create to measure a bucket. It counts as expired, so any process may delete it. */
    public static final String HEALTH_KEY = KEY_PREFIX + "T0-0000000000000000";

    /** An older object is no longer in use. */
    public static final Duration MAX_AGE = Duration.ofMinutes(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(ProbeObjects.class);
    private static final String CHUNK_KEY_PREFIX = "cprobe/";
    private static final Pattern KEY_SYNTAX = Pattern.compile(
            "(?:" + KEY_PREFIX + "T|" + CHUNK_KEY_PREFIX + "E)(\\d{1,18})(?:-|/[a-z]+/)\\p{XDigit}{16}");

    public static boolean isProbeKey(String key) {
        return KEY_SYNTAX.matcher(key).matches();
    }

    /** Returns a key that has never existed. */
    public String generateKey() {
        return KEY_PREFIX + "T" + getTimeMillis() + "-" + generateSuffix();
    }

    /** Returns a new key with the form of a container's chunks of {@code kind}, so that a policy or proxy rule for those matches it. */
    public String generateChunkKey(String kind) {
        return CHUNK_KEY_PREFIX + "E" + getTimeMillis() + "/" + kind + "/" + generateSuffix();
    }

    /** Deletes {@code keys}. After a failure, they remain for {@link #deleteExpiredObjects}. */
    public void deleteObjects(List<String> keys) {
        try {
            Lists.partition(keys, ObjectStore.MAX_DELETE_KEYS).forEach(bucket::delete);
        } catch (ObjectStoreException failure) {
            LOGGER.info("A node will delete {} probe objects later: {}", keys.size(), failure.getMessage());
        }
    }

    /** Lists the probe objects, and deletes those older than {@link #MAX_AGE}. */
    public void deleteExpiredObjects() {
        List.of(KEY_PREFIX, CHUNK_KEY_PREFIX).forEach(this::deleteExpiredObjects);
    }

    private void deleteExpiredObjects(String prefix) {
        String cursor = null;
        do {
            ListPage page = bucket.list(prefix, cursor);
            deleteObjects(page.objects().stream()
                    .map(ListPage.Entry::key)
                    .filter(this::isExpired)
                    .toList());
            cursor = page.nextCursor();
        } while (cursor != null);
    }

    private String generateSuffix() {
        return HexFormat.of().toHexDigits(environment.random().nextLong());
    }

    private boolean isExpired(String key) {
        Matcher matcher = KEY_SYNTAX.matcher(key);
        return matcher.matches() && getTimeMillis() - Long.parseLong(matcher.group(1)) >= MAX_AGE.toMillis();
    }

    private long getTimeMillis() {
        return bucket.estimateTimeMillis().orElseGet(environment.clock()::currentTimeMillis);
    }
}
