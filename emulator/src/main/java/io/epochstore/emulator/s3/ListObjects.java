package io.epochstore.emulator.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.epochstore.emulator.control.StoreEvent;
import io.epochstore.emulator.statistics.EventLog;
import io.epochstore.emulator.storage.Bucket;
import io.epochstore.emulator.storage.ObjectInfo;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;

/** One page of ListObjectsV2, or of the first version of ListObjects, which generic tools use by default. */
final class ListObjects {
    private static final int MAX_PAGE_SIZE = 1000;
    private static final String MAX_CHARACTER = Character.toString(Character.MAX_CODE_POINT);

    private final RequestHead head;
    private final boolean isVersion2;
    private final boolean isUrlEncoded;
    private final String prefix;
    private final String delimiter;
    private final int maxKeys;
    private final List<ObjectInfo> objects = new ArrayList<>();
    private final List<String> commonPrefixes = new ArrayList<>();

    /** The last key or common prefix returned so far, by this page or an earlier one. */
    private String marker;

    ListObjects(RequestHead head) {
        this.head = head;
        isVersion2 = head.getParameter("list-type").equals("2");
        isUrlEncoded = head.getParameter("encoding-type").equals("url");
        prefix = head.getParameter("prefix");
        delimiter = head.getParameter("delimiter");
        maxKeys = parseMaxKeys(head.getParameter("max-keys"));
        String token = head.getParameter("continuation-token");
        marker = token.isEmpty() ? head.getParameter(isVersion2 ? "start-after" : "marker") : decodeToken(token);
    }

    Response execute(Bucket bucket, EventLog events) {
        events.recordEvent(StoreEvent.Type.LISTED, head.client(), head.bucket(), prefix, 0);
        boolean isTruncated = maxKeys > 0 && fillPage(bucket);
        XmlDocument result = new XmlDocument("ListBucketResult")
                .addElement("Name", head.bucket())
                .addElement("Prefix", encodeKey(prefix))
                .addElement("MaxKeys", maxKeys)
                .addElement("IsTruncated", isTruncated);
        addOptionalElement(result, "Delimiter", encodeKey(delimiter));
        addOptionalElement(result, "EncodingType", isUrlEncoded ? "url" : "");
        addPagingElements(result, isTruncated ? marker : "");
        for (ObjectInfo object : objects) {
            result.startElement("Contents")
                    .addElement("Key", encodeKey(object.key()))
                    .addElement("LastModified", Instant.ofEpochMilli(object.createTimeMillis()))
                    .addElement("ETag", Response.formatEntityTag(object))
                    .addElement("Size", object.sizeBytes())
                    .addElement("StorageClass", object.storageClass().name())
                    .endElement("Contents");
        }
        for (String commonPrefix : commonPrefixes) {
            result.startElement("CommonPrefixes")
                    .addElement("Prefix", encodeKey(commonPrefix))
                    .endElement("CommonPrefixes");
        }
        return result.toResponse(200).withKeyCount(getKeyCount());
    }

    /** Collects the page's entries and returns whether more follow. */
    private boolean fillPage(Bucket bucket) {
        Iterator<ObjectInfo> iterator =
                bucket.listObjects(prefix, ObjectInfo.compareKeys(marker, prefix) > 0 ? marker : prefix);
        while (iterator.hasNext()) {
            ObjectInfo object = iterator.next();
            if (!object.key().startsWith(prefix)) {
                break;
            }
            int delimiterIndex = delimiter.isEmpty() ? -1 : object.key().indexOf(delimiter, prefix.length());
            boolean isCommonPrefix = delimiterIndex >= 0;
            String entry =
                    isCommonPrefix ? object.key().substring(0, delimiterIndex + delimiter.length()) : object.key();
            if (ObjectInfo.compareKeys(entry, marker) > 0) {
                if (getKeyCount() == maxKeys) {
                    return true;
                }
                marker = entry;
                if (isCommonPrefix) {
                    commonPrefixes.add(entry);
                } else {
                    objects.add(object);
                }
            }
            // A common prefix can cover millions of keys, so seek past them.
            if (isCommonPrefix && ObjectInfo.compareKeys(entry + MAX_CHARACTER, object.key()) > 0) {
                iterator = bucket.listObjects(prefix, entry + MAX_CHARACTER);
            }
        }
        return false;
    }

    private void addPagingElements(XmlDocument result, String nextMarker) {
        if (isVersion2) {
            result.addElement("KeyCount", getKeyCount());
            addOptionalElement(result, "StartAfter", encodeKey(head.getParameter("start-after")));
            addOptionalElement(result, "ContinuationToken", head.getParameter("continuation-token"));
            addOptionalElement(
                    result,
                    "NextContinuationToken",
                    Base64.getUrlEncoder().withoutPadding().encodeToString(nextMarker.getBytes(UTF_8)));
        } else {
            result.addElement("Marker", encodeKey(head.getParameter("marker")));
            addOptionalElement(result, "NextMarker", encodeKey(nextMarker));
        }
    }

    private static void addOptionalElement(XmlDocument result, String name, String value) {
        if (!value.isEmpty()) {
            result.addElement(name, value);
        }
    }

    private int getKeyCount() {
        return objects.size() + commonPrefixes.size();
    }

    private String encodeKey(String key) {
        return isUrlEncoded ? URLEncoder.encode(key, UTF_8).replace("%2F", "/") : key;
    }

    private static int parseMaxKeys(String text) {
        if (text.isEmpty()) {
            return MAX_PAGE_SIZE;
        }
        Integer value = Ints.tryParse(text);
        if (value == null || value < 0) {
            throw new S3Exception(S3Error.INVALID_ARGUMENT, "max-keys " + text + " is not a non-negative integer");
        }
        return Math.min(value, MAX_PAGE_SIZE);
    }

    private static String decodeToken(String token) {
        try {
            return new String(Base64.getUrlDecoder().decode(token), UTF_8);
        } catch (IllegalArgumentException _) {
            throw new S3Exception(S3Error.INVALID_ARGUMENT, "continuation-token " + token + " is invalid");
        }
    }
}
