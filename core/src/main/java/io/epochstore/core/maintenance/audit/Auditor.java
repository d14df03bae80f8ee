package io.epochstore.core.maintenance.audit;

import static java.util.Objects.requireNonNullElse;

import io.epochstore.core.api.AuditStatus;
import io.epochstore.core.format.layout.BucketRecord;
import io.epochstore.core.format.layout.ChunkKey;
import io.epochstore.core.format.layout.Format;
import io.epochstore.core.format.layout.TableChunkDescriptor;
import io.epochstore.core.maintenance.audit.AuditRequests.Listing;
import io.epochstore.core.maintenance.audit.AuditRequests.Request;
import io.epochstore.core.maintenance.audit.AuditState.Progress;
import io.epochstore.core.maintenance.audit.AuditState.Rotation;
import io.epochstore.core.maintenance.audit.AuditState.Stage;
import io.epochstore.core.maintenance.gc.GcSettings;
import io.epochstore.core.maintenance.job.MaintenanceContext;
import io.epochstore.core.maintenance.job.MaintenanceLoop;
import io.epochstore.core.write.checkpoint.Urgency;
import io.epochstore.objectstore.BucketRouter;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.runtime.Parallel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the search for chunks that a late PUT re-created after their deletion. Thread-safe.
 *
 * <p>Schedules, requests and cursors are durable and follow the store's clock, so takeovers neither reset nor delay them.
 * A long listing saves its cursor after each {@link GcSettings#interval}.
 */
public final class Auditor {
    private static final int MAX_CONCURRENT_EPOCHS = 8;
    private static final int MIN_ROTATION_PAGES_PER_STEP = 2;

    /** A rotation is paced to take this long. Any remainder is listed without pacing, so that it ends within a week. */
    private static final Duration ROTATION_PERIOD = Duration.ofDays(5);

    /** Estimates the key count before the first rotation: an extent's row has 35 to 125 bytes. */
    private static final int TABLE_BYTES_PER_KEY = 64;

    /** Limits the rate of listings while many epochs are due. */
    private static final Duration MIN_PASS_DELAY = Duration.ofSeconds(1);

    private final MaintenanceContext context;
    private final GcSettings settings;
    private final AuditListings bucketListings;
    private final OrphanScanner scanner;
    private final MaintenanceLoop loop;
    private volatile AuditStatus status = AuditStatus.NONE;

    /** Confined to the loop. At its first pass, the epoch has collected none of its own chunks. */
    private boolean firstPass = true;

    /** Confined to the loop. The progress in the other buckets while some fail. It is never saved, so those miss no audit. */
    private @Nullable AuditState partialState;

    public Auditor(MaintenanceContext context, GcSettings settings) {
        this.context = context;
        this.settings = settings;
        this.bucketListings = new AuditListings(context.store().objects(), context.getScheduler());
        this.scanner = new OrphanScanner(context, bucketListings);
        this.loop = new MaintenanceLoop("audit", context);
    }

    public void start() {
        loop.start(this::runPass);
    }

    /** Returns the durable progress as of the latest pass. */
    public AuditStatus getStatus() {
        return status;
    }

    /**
     * Lists all epochs from {@code minimumEpoch} on, without pacing, and blocks until their orphans are marked. Later epochs
     * continue a long audit, and a call with the same {@code token} waits for it there.
     */
    public void auditEpochs(long minimumEpoch, long token) {
        // The caller takes part in the listing, so that it receives the failures.
        var complete = new AtomicBoolean();
        while (!complete.get()) {
            loop.runExclusively(() -> {
                AuditState state = readState().orElseGet(this::createState);
                AuditRequests requests =
                        advanceRequests(state.requests().addRequest(token, minimumEpoch, getOwnEpoch()));
                if (!state.requests().pending().isEmpty() || !requests.pending().isEmpty()) {
                    writeState(new AuditState(state.stages(), state.rotation(), requests));
                }
                complete.set(requests.completedTokens().contains(token));
            });
        }
    }

    /**
     * Lists every log bucket in use, and blocks until their orphans are marked. Other audits omit one that is unreachable.
     *
     * @throws ObjectStoreException if one is unreachable
     */
    public void auditLogBuckets() {
        BucketRecord buckets = context.store().buckets().getRecord();
        buckets.listInUse().stream()
                .filter(bucket -> buckets.getRole(bucket) == BucketRecord.Role.LOG)
                .forEach(bucket -> loop.runExclusively(() -> auditLogBucket(bucket)));
    }

    private void auditLogBucket(int bucket) {
        String prefix = ChunkKey.formatContainerPrefix(context.store().containerId());
        String cursor = BucketRouter.formatFirstCursor(bucket);
        do {
            verifyListed(bucket);
            ListPage page = bucketListings.listPage(prefix, cursor);
            // The listing is empty if the bucket has become unreachable meanwhile.
            verifyListed(bucket);
            cursor = scanner.auditPage(page).nextCursor();
        } while (cursor != null && BucketRouter.locateCursor(cursor) == bucket);
    }

    private void verifyListed(int bucket) {
        if (!context.store().buckets().getListedBuckets().contains(bucket)) {
            throw new ObjectStoreException(
                    ObjectStoreException.Kind.TRANSIENT,
                    "log bucket " + bucket + " is not audited, because it is unreachable");
        }
    }

    /** Returns {@code storedState} with the request of an audit of all keys, which the next owner runs. */
    public static byte[] addFullAudit(Optional<byte[]> storedState, long token) {
        AuditState state = storedState
                .map(AuditState::decode)
                .orElseGet(() -> new AuditState(List.of(), new Rotation(null, 0, Progress.NONE), AuditRequests.NONE));
        return new AuditState(
                        state.stages(),
                        state.rotation(),
                        state.requests().addRequest(token, Format.FIRST_EPOCH, Format.FIRST_EPOCH))
                .encode();
    }

    private Duration runPass() {
        Optional<AuditState> stored = readState();
        AuditState state = stored.orElseGet(this::createState);
        AuditState next;
        try {
            AuditState scheduled = advanceSchedules(state);
            next = new AuditState(scheduled.stages(), scheduled.rotation(), advanceRequests(state.requests()));
        } catch (ObjectStoreException failure) {
            if (bucketListings.hasFailedBuckets()) {
                partialState = bucketListings.callWithoutFailedBuckets(
                        () -> advanceSchedules(requireNonNullElse(partialState, state)));
                firstPass = false;
            }
            throw failure;
        }
        bucketListings.clearFailedBuckets();
        partialState = null;
        if (stored.isEmpty() || !next.equals(state)) {
            writeState(next);
        }
        firstPass = false;
        return computeIdleDelay(next).plus(MIN_PASS_DELAY);
    }

    private AuditState advanceSchedules(AuditState state) {
        List<Duration> delays = settings.fencedEpochAuditDelays();
        return new AuditState(
                IntStream.range(0, delays.size())
                        .mapToObj(index -> advanceStage(state.getStage(index), delays.get(index)))
                        .toList(),
                advanceRotation(state.rotation()),
                state.requests());
    }

    private Duration computeIdleDelay(AuditState state) {
        if (isBehind(state.rotation()) || !state.requests().pending().isEmpty()) {
            return Duration.ZERO;
        }
        long dueTimeMillis = state.stages().stream()
                .filter(Stage::isScheduled)
                .mapToLong(Stage::dueTimeMillis)
                .reduce(state.rotation().dueTimeMillis(), Math::min);
        return Duration.ofMillis(Math.clamp(
                dueTimeMillis - context.getTimeMillis(),
                0,
                settings.auditRotationInterval().toMillis()));
    }

    private Stage advanceStage(Stage stored, Duration delay) {
        // The epochs of an earlier history are left to the rotation. The one before an owner's is in its history.
        Stage stage = Format.isSameHistory(stored.auditedEpoch() + 1, getOwnEpoch())
                ? stored
                : new Stage(getOwnEpoch() - 2, getOwnEpoch() - 2, 0);
        long auditedEpoch = stage.auditedEpoch();
        if (stage.isScheduled() && isDue(stage.dueTimeMillis(), delay)) {
            auditedEpoch = Math.min(stage.scheduledEpoch(), auditedEpoch + MAX_CONCURRENT_EPOCHS);
            Parallel.forEach(
                    context.getScheduler(),
                    "audit-epoch",
                    MAX_CONCURRENT_EPOCHS,
                    LongStream.rangeClosed(stage.auditedEpoch() + 1, auditedEpoch)
                            .boxed()
                            .toList(),
                    scanner::auditFencedEpoch);
        }
        long lastFencedEpoch = getOwnEpoch() - 1;
        return auditedEpoch == stage.scheduledEpoch() && auditedEpoch < lastFencedEpoch
                ? new Stage(auditedEpoch, lastFencedEpoch, context.getTimeMillis() + delay.toMillis())
                : new Stage(auditedEpoch, stage.scheduledEpoch(), stage.dueTimeMillis());
    }

    private Rotation advanceRotation(Rotation stored) {
        Rotation rotation = stored;
        if (isDue(rotation.dueTimeMillis(), settings.auditRotationInterval())) {
            // System chunks are collected within seconds, so a delayed PUT can re-create one without a takeover.
            if (!firstPass) {
                scanner.auditSystemSegments(getOwnEpoch());
            }
            rotation = auditRotationPage(startStep(rotation));
            for (int pageCount = 1;
                    pageCount < MIN_ROTATION_PAGES_PER_STEP && rotation.listCursor() != null;
                    pageCount++) {
                rotation = auditRotationPage(rotation);
            }
        }
        BooleanSupplier isSaveDue = startSaveTimer();
        while (isBehind(rotation) && !isSaveDue.getAsBoolean()) {
            rotation = auditRotationPage(rotation);
        }
        return rotation;
    }

    private Rotation startStep(Rotation rotation) {
        long timeMillis = context.getTimeMillis();
        Progress progress = rotation.progress();
        // A start in the future came from a wrong clock.
        boolean hasStarted = progress.startTimeMillis() > 0 && progress.startTimeMillis() <= timeMillis;
        return new Rotation(
                rotation.listCursor(),
                computeNextStepMillis(),
                hasStarted ? progress : progress.withStartTime(timeMillis));
    }

    private Rotation auditRotationPage(Rotation rotation) {
        ListPage page = auditPage(new Listing(Listing.ALL_EPOCHS, rotation.listCursor()));
        Progress progress = rotation.progress().addKeys(page.objects().size());
        return new Rotation(
                page.nextCursor(),
                rotation.dueTimeMillis(),
                page.nextCursor() == null ? progress.finishRotation(context.getTimeMillis()) : progress);
    }

    /** Returns whether {@code rotation} must list more keys before its next step, to end within its period. */
    private boolean isBehind(Rotation rotation) {
        Progress progress = rotation.progress();
        double periodFraction =
                (double) (rotation.dueTimeMillis() - progress.startTimeMillis()) / ROTATION_PERIOD.toMillis();
        return progress.startTimeMillis() > 0
                && (periodFraction >= 1 || progress.listedKeyCount() < periodFraction * estimateKeyCount(progress));
    }

    private long estimateKeyCount(Progress progress) {
        if (progress.previousKeyCount() > 0) {
            return progress.previousKeyCount();
        }
        List<TableChunkDescriptor> tables =
                context.host().getDurableVersion().journal().tables();
        return tables.stream().mapToLong(TableChunkDescriptor::sizeBytes).sum() / TABLE_BYTES_PER_KEY;
    }

    private AuditRequests advanceRequests(AuditRequests requests) {
        if (requests.pending().isEmpty()) {
            return requests;
        }
        Request request = requests.pending().getFirst();
        BooleanSupplier isSaveDue = startSaveTimer();
        do {
            request = auditNextPages(request.startListings(MAX_CONCURRENT_EPOCHS));
        } while (!request.isComplete() && !isSaveDue.getAsBoolean());
        return requests.withProgress(request);
    }

    private Request auditNextPages(Request request) {
        List<Listing> listings = request.listings();
        List<ListPage> pages =
                Parallel.map(context.getScheduler(), "audit-epoch", MAX_CONCURRENT_EPOCHS, listings, this::auditPage);
        return request.withProgress(
                IntStream.range(0, pages.size())
                        .mapToObj(index -> new Listing(
                                listings.get(index).epoch(), pages.get(index).nextCursor()))
                        .filter(listing -> listing.cursor() != null)
                        .toList(),
                pages.stream().mapToLong(page -> page.objects().size()).sum());
    }

    private ListPage auditPage(Listing listing) {
        int containerId = context.store().containerId();
        String prefix = listing.epoch() == Listing.ALL_EPOCHS
                ? ChunkKey.formatContainerPrefix(containerId)
                : ChunkKey.formatEpochPrefix(containerId, listing.epoch());
        return scanner.resumeListing(prefix, listing.cursor());
    }

    private BooleanSupplier startSaveTimer() {
        long startNanos = context.environment().clock().nanoTime();
        return () -> context.environment().clock().nanoTime() - startNanos
                >= settings.interval().toNanos();
    }

    /** A due time far beyond its {@code delay} came from a wrong clock, and must not suspend the audit. */
    private boolean isDue(long dueTimeMillis, Duration delay) {
        long remainingMillis = dueTimeMillis - context.getTimeMillis();
        return remainingMillis <= 0
                || remainingMillis > delay.plus(settings.maxClockSkew()).toMillis();
    }

    private long computeNextStepMillis() {
        return context.getTimeMillis() + settings.auditRotationInterval().toMillis();
    }

    private AuditState createState() {
        return new AuditState(
                List.of(), new Rotation(null, computeNextStepMillis(), Progress.NONE), AuditRequests.NONE);
    }

    private Optional<AuditState> readState() {
        Optional<AuditState> state = context.host()
                .readDurable(version -> version.metadata().getAuditState())
                .map(AuditState::decode);
        state.ifPresent(this::updateStatus);
        return state;
    }

    private void writeState(AuditState state) {
        loop.commitTransaction(
                Urgency.IMMEDIATE, transaction -> transaction.rows().putAuditState(state.encode()));
        updateStatus(state);
    }

    private void updateStatus(AuditState state) {
        Progress progress = state.rotation().progress();
        List<Request> pending = state.requests().pending();
        status = new AuditStatus(
                estimateKeyCount(progress),
                progress.listedKeyCount(),
                progress.previousEndTimeMillis(),
                pending.size(),
                pending.isEmpty() ? 0 : pending.getFirst().listedKeyCount());
    }

    private long getOwnEpoch() {
        return context.host().getDurableVersion().journal().epoch();
    }
}
