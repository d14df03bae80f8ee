package io.epochstore.emulator.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import io.epochstore.emulator.control.StoreEvent;
import io.epochstore.emulator.injection.FaultInjector;
import io.epochstore.emulator.statistics.EventLog;
import io.epochstore.emulator.storage.Bucket;
import io.epochstore.emulator.storage.ObjectInfo;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** DeleteObject and DeleteObjects. Deleting an absent key succeeds. */
final class DeleteObjects {
    private static final int MAX_KEY_COUNT = 1000;
    private static final String INJECTED_FAILURE = "injected deletion failure";

    private final FaultInjector faults;
    private final EventLog events;

    /** The body of a DeleteObjects request. A quiet one reports only errors. */
    record Batch(List<String> keys, boolean isQuiet) {}

    DeleteObjects(FaultInjector faults, EventLog events) {
        this.faults = faults;
        this.events = events;
    }

    static Batch parseBatch(Request request) {
        ChecksumVerifier.verifyChecksums(
                request.head().headers(), visitor -> visitor.accept(UTF_8.encode(request.document())));
        ImmutableListMultimap<String, String> elements =
                XmlRequestReader.readElements(request.document(), Set.of("Key", "Quiet"));
        ImmutableList<String> keys = elements.get("Key");
        boolean isQuiet = elements.get("Quiet").stream().anyMatch(text -> Boolean.parseBoolean(text.strip()));
        if (keys.isEmpty() || keys.size() > MAX_KEY_COUNT) {
            throw new S3Exception(
                    S3Error.MALFORMED_XML, "the body has " + keys.size() + " keys; expected 1 to " + MAX_KEY_COUNT);
        }
        return new Batch(keys, isQuiet);
    }

    Response deleteSingleKey(Bucket bucket, RequestHead head) throws IOException {
        if (!tryDeleteKey(bucket, head, head.key())) {
            throw new S3Exception(S3Error.INTERNAL_ERROR, INJECTED_FAILURE);
        }
        bucket.syncDeletions();
        return Response.createEmpty(204).withKeyCount(1);
    }

    Response deleteBatch(Bucket bucket, RequestHead head, Batch batch) throws IOException {
        XmlDocument result = new XmlDocument("DeleteResult");
        for (String key : batch.keys()) {
            if (!tryDeleteKey(bucket, head, key)) {
                result.startElement("Error")
                        .addElement("Key", key)
                        .addElement("Code", S3Error.INTERNAL_ERROR.getCode())
                        .addElement("Message", INJECTED_FAILURE)
                        .endElement("Error");
            } else if (!batch.isQuiet()) {
                result.startElement("Deleted").addElement("Key", key).endElement("Deleted");
            }
        }
        bucket.syncDeletions();
        return result.toResponse(200).withKeyCount(batch.keys().size());
    }

    private boolean tryDeleteKey(Bucket bucket, RequestHead head, String key) throws IOException {
        if (faults.shouldFailDeletion(head.client(), key)) {
            return false;
        }
        StoreEvent.Type type = bucket.isVirtual(key) ? StoreEvent.Type.VIRTUAL_DELETED : StoreEvent.Type.DELETED;
        ObjectInfo deleted = bucket.deleteObject(key);
        if (deleted != null) {
            events.recordEvent(type, head.client(), head.bucket(), key, deleted.sizeBytes());
        }
        return true;
    }
}
