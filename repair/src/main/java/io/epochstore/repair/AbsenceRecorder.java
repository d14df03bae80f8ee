package io.epochstore.repair;

import com.google.common.collect.Sets;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/** Records the keys on whose absence a repair may rely, so that a listing can verify them. Thread-safe. */
final class AbsenceRecorder extends ForwardingObjectStore {
    /** The keys whose latest GET found nothing. */
    private final Set<String> absentKeys = ConcurrentHashMap.newKeySet();

    /** The keys whose absence a caller has accepted. A later successful GET does not undo its decision. */
    private final Set<String> confirmedKeys = ConcurrentHashMap.newKeySet();

    /** The keys whose earlier absence a conditional create has proved. */
    private final Set<String> createdKeys = ConcurrentHashMap.newKeySet();

    AbsenceRecorder(ObjectStore delegate) {
        super(delegate);
    }

    @Override
    public CreateResult create(String key, ByteBuf content) {
        CreateResult result = super.create(key, content);
        if (result == CreateResult.CREATED) {
            createdKeys.add(key);
        }
        return result;
    }

    @Override
    public Optional<ObjectContent> read(String key, ByteRange range) {
        Optional<ObjectContent> content = super.read(key, range);
        if (content.isPresent()) {
            absentKeys.remove(key);
        } else {
            absentKeys.add(key);
        }
        return content;
    }

    @Override
    public boolean exists(String key) {
        boolean present = super.exists(key);
        if (!present) {
            confirmedKeys.add(key);
        }
        return present;
    }

    /** Records that the rereads of {@code key} have ended. Has no effect unless the last one found nothing. */
    void confirmAbsence(String key) {
        if (absentKeys.contains(key)) {
            confirmedKeys.add(key);
        }
    }

    /** Returns the keys that were recorded since the last {@link #clearKeys}, in ascending order. */
    Set<String> getAbsentKeys() {
        return new TreeSet<>(Sets.difference(Sets.union(absentKeys, confirmedKeys), createdKeys));
    }

    void clearKeys() {
        absentKeys.clear();
        confirmedKeys.clear();
        createdKeys.clear();
    }
}
