package io.epochstore.core.simulation;

import io.epochstore.core.format.journal.JournalState;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.EpochKey;
import io.epochstore.core.format.layout.JournalKey;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.ForwardingObjectStore;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.simulator.RandomChoices;
import io.epochstore.simulator.SimulatedObjectStore;
import io.epochstore.simulator.StoreRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;

/**
 * Lets some contenders create an epoch record that exists, as if the store had lost it just before and an operator had
 * restored it just after. Such a contender takes itself for the owner of an epoch that another has confirmed or sealed.
 */
final class SecondClaimants {
    private final InMemoryObjectStore objects;
    private final History history;
    private final RandomChoices choices;
    private final Set<EpochKey> decidedEpochs = new HashSet<>();
    private final Set<EpochKey> duplicatedEpochs = new HashSet<>();
    private final Set<String> sentClaims = new HashSet<>();
    private boolean enabled;

    SecondClaimants(SimulatedObjectStore store, History history, RandomChoices choices) {
        this.objects = store.getBackingStore();
        this.history = history;
        this.choices = choices;
        store.addObserver(request -> {
            if (request.operation() == StoreRequest.Operation.CREATE
                    && ChunkKey.parse(request.key()).orElseThrow() instanceof JournalKey slot
                    && slot.offset() == JournalState.FIRST_SLOT) {
                decidedEpochs.add(new EpochKey(slot.containerId(), slot.epoch()));
            }
        });
    }

    /** Must not be enabled in a run that loses journal slots: only the loss of one object is survived. */
    void setEnabled(boolean enabled) {
        this.enabled = enabled;
    }

    /** Returns whether a create of the record of {@code epoch} was sent. It can execute after its sender has died. */
    boolean wasClaimSent(int containerId, long epoch) {
        return sentClaims.contains(new EpochKey(containerId, epoch).format());
    }

    ObjectStore decorateStore(ObjectStore store) {
        return new ForwardingObjectStore(store) {
            @Override
            public CreateResult create(String key, ByteBuf content) {
                if (key.contains("/epoch/")) {
                    sentClaims.add(key);
                }
                CreateResult result = delegate.create(key, content);
                if (enabled
                        && result == CreateResult.ALREADY_EXISTS
                        && ChunkKey.parse(key).orElseThrow() instanceof EpochKey epoch
                        && decidedEpochs.contains(epoch)
                        && !Arrays.equals(
                                ByteBufUtil.getBytes(content),
                                objects.getObjects().get(key))
                        && choices.drawOneIn(2)) {
                    duplicatedEpochs.add(epoch);
                    history.getRarePaths().add(RarePath.EPOCH_CLAIMED_TWICE);
                    return CreateResult.CREATED;
                }
                return result;
            }
        };
    }

    /** If so, the restored store would rightly contradict the committed position of the second claimant. */
    boolean isClaimedTwice(int containerId, long epoch) {
        return duplicatedEpochs.contains(new EpochKey(containerId, epoch));
    }
}
