package io.epochstore.simulator;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.epochstore.objectstore.ByteRange;
import io.epochstore.objectstore.ChecksummedBuffer;
import io.epochstore.objectstore.ConsumableBuffer;
import io.epochstore.objectstore.CreateResult;
import io.epochstore.objectstore.DeleteResult;
import io.epochstore.objectstore.InMemoryObjectStore;
import io.epochstore.objectstore.ListPage;
import io.epochstore.objectstore.ObjectContent;
import io.epochstore.objectstore.ObjectStore;
import io.epochstore.objectstore.ObjectStoreException;
import io.epochstore.objectstore.ObjectStoreException.Kind;
import io.epochstore.runtime.Clock;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.Futures;
import io.epochstore.runtime.Scheduler;
import io.epochstore.simulator.StoreRequest.Operation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A store that the processes of a {@link Simulation} share, with random latency and injectable faults.
 *
 * <p>A request executes at a random instant between its call and its response, whether or not its sender still runs.
 * A client extrapolates the store's time from its last response by its monotonic clock, so its estimate is early after a
 * suspension. A step of the store's clock reaches all estimates at once.
 */
public final class SimulatedObjectStore {
    private static final double MEDIAN_LATENCY_NANOS = 27e6;
    private static final double LATENCY_SIGMA = 0.5;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final InMemoryObjectStore backingStore;
    private final List<Consumer<StoreRequest>> observers = new ArrayList<>();
    private final Multiset<Operation> requestCounts = EnumMultiset.create(Operation.class);
    private Function<StoreRequest, StoreFault> faultInjector = _ -> new StoreFault.None();
    private Function<StoreRequest, Duration> latencyModel;
    private Duration clockSkew = Duration.ZERO;
    private boolean corruptsAllBytes;

    public SimulatedObjectStore(Simulation simulation) {
        this.simulation = simulation;
        this.random = simulation.newRandom();
        this.backingStore = new InMemoryObjectStore(() -> simulation.getTimeMillis() + clockSkew.toMillis());
        this.latencyModel = _ ->
                Duration.ofNanos((long) (MEDIAN_LATENCY_NANOS * StrictMath.exp(LATENCY_SIGMA * random.nextGaussian())));
    }

    /** Returns a single-attempt client for the tasks of {@code process}. */
    public ObjectStore connect(SimulatedProcess process, ByteBufAllocator allocator) {
        return connect(process.getName(), process.getEnvironment(), allocator);
    }

    /** Returns a single-attempt client for the tasks of the process that {@code environment} belongs to. */
    public ObjectStore connect(String clientName, Environment environment, ByteBufAllocator allocator) {
        return new Client(clientName, environment, allocator);
    }

    /** Returns the same objects without latency, faults or observers. */
    public InMemoryObjectStore getBackingStore() {
        return backingStore;
    }

    /** Sets the function that chooses each request's fault as it is sent. It may also pause or kill a process. */
    public void setFaultInjector(Function<StoreRequest, StoreFault> injector) {
        faultInjector = injector;
    }

    /** Replaces the default latency, which is log-normal with a median of 27 ms. */
    public void setLatencyModel(Function<StoreRequest, Duration> model) {
        latencyModel = model;
    }

    /** Makes the store's clock differ from the true time by {@code skew}. */
    public void setClockSkew(Duration skew) {
        clockSkew = skew;
    }

    /** Makes {@link StoreFault.CorruptResponse} invert its bit in every byte, which no parity corrects. */
    public void enableUncorrectableCorruption() {
        corruptsAllBytes = true;
    }

    /** Calls {@code observer} directly after each execution of a request. */
    public void addObserver(Consumer<StoreRequest> observer) {
        observers.add(observer);
    }

    /** Returns how many requests of {@code operation} were sent. */
    public long getRequestCount(Operation operation) {
        return requestCounts.count(operation);
    }

    /** One request in flight. */
    private final class Exchange<T> {
        private final StoreRequest request;
        private StoreFault fault;
        private final Function<StoreFault, T> effect;
        private final Duration requestLatency;
        private final Duration responseLatency;
        private final CompletableFuture<T> response = new CompletableFuture<>();

        Exchange(StoreRequest request, Function<StoreFault, T> effect) {
            this.request = request;
            this.fault = faultInjector.apply(request);
            this.effect = effect;
            Duration latency = latencyModel.apply(request);
            this.requestLatency = Duration.ofNanos(random.nextLong(latency.toNanos() + 1));
            this.responseLatency = latency.minus(requestLatency);
        }

        CompletableFuture<T> send() {
            requestCounts.add(request.operation());
            simulation.schedule(requestLatency, this::receive);
            return response;
        }

        private void receiveWithFault(StoreFault decidedFault) {
            fault = decidedFault;
            receive();
        }

        private void receive() {
            switch (fault) {
                case StoreFault.None(),
                        StoreFault.PartialDelete(),
                        StoreFault.CorruptResponse(),
                        StoreFault.OverwriteObject(),
                        StoreFault.ReportAbsent() -> respond(execute());
                case StoreFault.Fail(Kind kind) -> fail(kind);
                case StoreFault.LoseResponse() -> {
                    execute();
                    fail(Kind.TRANSIENT);
                }
                case StoreFault.Defer(CompletableFuture<StoreFault> outcome) ->
                    Futures.addCallback(outcome, this::receiveWithFault, simulation::reportDefect);
                case StoreFault.Delay(Duration delay) -> simulation.schedule(delay, () -> respond(execute()));
                case StoreFault.Hold(CompletableFuture<?> release) ->
                    Futures.addListener(release, () -> respond(execute()));
                case StoreFault.HoldResponse(CompletableFuture<?> release) -> {
                    T result = execute();
                    Futures.addListener(release, () -> respond(result));
                }
                case StoreFault.ExecuteLate(Duration delay) -> {
                    fail(Kind.TRANSIENT);
                    simulation.schedule(delay, this::execute);
                }
                case StoreFault.Duplicate(Duration delay) -> {
                    respond(execute());
                    simulation.schedule(delay, this::execute);
                }
            }
        }

        private T execute() {
            T result = effect.apply(fault);
            List.copyOf(observers).forEach(observer -> observer.accept(request));
            return result;
        }

        private void respond(T result) {
            simulation.schedule(responseLatency, () -> response.complete(result));
        }

        private void fail(Kind kind) {
            var failure = new ObjectStoreException(kind, "injected " + fault + " for " + request);
            simulation.schedule(responseLatency, () -> response.completeExceptionally(failure));
        }
    }

    private final class Client implements ObjectStore {
        private final String name;
        private final Scheduler scheduler;
        private final Clock clock;
        private final ByteBufAllocator allocator;

        /** The value of {@link #readClockOffsetNanos} at the start of the latest request that got a response. */
        private long confirmedOffsetNanos;

        Client(String name, Environment environment, ByteBufAllocator allocator) {
            this.name = name;
            this.scheduler = environment.scheduler();
            this.clock = environment.clock();
            this.allocator = allocator;
            this.confirmedOffsetNanos = readClockOffsetNanos();
        }

        @Override
        public CreateResult create(String key, ByteBuf content) {
            if (content instanceof ConsumableBuffer consumable) {
                consumable.startUpload(key);
                ByteBuf sent = Unpooled.wrappedBuffer(copyVerifiedBytes(key, content));
                consumable.releaseSentBytes(content.writerIndex());
                return create(key, sent);
            }
            byte[] bytes = copyVerifiedBytes(key, content);
            CreateResult result = call(Operation.CREATE, List.of(key), fault -> {
                if (fault instanceof StoreFault.OverwriteObject) {
                    backingStore.getObjects().remove(key);
                }
                return backingStore.create(key, Unpooled.wrappedBuffer(bytes));
            });
            // A real transport reads the buffer at any time during the call.
            if (content.refCnt() == 0 || !content.equals(Unpooled.wrappedBuffer(bytes))) {
                simulation.reportDefect(
                        new AssertionError("content of " + key + " changed or was released during create"));
            }
            return result;
        }

        @Override
        public Optional<ObjectContent> read(String key, ByteRange range) {
            return call(Operation.READ, List.of(key), fault -> readWithFault(key, range, fault))
                    .map(this::copyContent);
        }

        @Override
        public DeleteResult delete(List<String> keys) {
            List<String> requestedKeys = List.copyOf(keys);
            if (requestedKeys.isEmpty()) {
                return backingStore.delete(requestedKeys);
            }
            return call(
                    Operation.DELETE,
                    requestedKeys,
                    fault -> fault instanceof StoreFault.PartialDelete
                            ? deleteRandomHalf(requestedKeys)
                            : backingStore.delete(requestedKeys));
        }

        @Override
        public ListPage list(String prefix, @Nullable String cursor) {
            return call(Operation.LIST, List.of(prefix), _ -> backingStore.list(prefix, cursor));
        }

        @Override
        public OptionalLong estimateTimeMillis() {
            long lagMillis = TimeUnit.NANOSECONDS.toMillis(readClockOffsetNanos() - confirmedOffsetNanos);
            return OptionalLong.of(backingStore.estimateTimeMillis().orElseThrow() - lagMillis);
        }

        private byte[] copyVerifiedBytes(String key, ByteBuf content) {
            byte[] bytes = ByteBufUtil.getBytes(content);
            if (content instanceof ChecksummedBuffer checksummed
                    && checksummed.getCrc32c()
                            != Hashing.crc32c().hashBytes(bytes).asInt()) {
                simulation.reportDefect(new AssertionError("content of " + key + " does not have its stated CRC32C"));
            }
            return bytes;
        }

        /** Returns the true time less the monotonic clock, which only a suspension changes. */
        private long readClockOffsetNanos() {
            return simulation.getElapsedTime().toNanos() - clock.nanoTime();
        }

        private <T> T call(Operation operation, List<String> keys, Function<StoreFault, T> effect) {
            long offsetNanos = readClockOffsetNanos();
            T result = scheduler.await(new Exchange<>(new StoreRequest(name, operation, keys), effect).send());
            confirmedOffsetNanos = Math.max(confirmedOffsetNanos, offsetNanos);
            return result;
        }

        private Optional<ObjectContent> readWithFault(String key, ByteRange range, StoreFault fault) {
            return switch (fault) {
                case StoreFault.ReportAbsent() -> Optional.empty();
                case StoreFault.CorruptResponse() ->
                    backingStore.read(key, range).map(this::invertRandomBit);
                default -> backingStore.read(key, range);
            };
        }

        private ObjectContent invertRandomBit(ObjectContent content) {
            try (content) {
                byte[] bytes = content.toByteArray();
                if (bytes.length > 0) {
                    int selectedIndex = random.nextInt(bytes.length);
                    byte mask = (byte) (1 << random.nextInt(Byte.SIZE));
                    IntStream indexes =
                            corruptsAllBytes ? IntStream.range(0, bytes.length) : IntStream.of(selectedIndex);
                    indexes.forEach(index -> bytes[index] ^= mask);
                }
                return new ObjectContent(
                        Unpooled.wrappedBuffer(bytes), content.objectSize(), content.creationTimeMillis());
            }
        }

        private ObjectContent copyContent(ObjectContent content) {
            try (content) {
                ByteBuf bytes =
                        allocator.buffer(content.bytes().readableBytes()).writeBytes(content.bytes());
                return new ObjectContent(bytes, content.objectSize(), content.creationTimeMillis());
            }
        }

        private DeleteResult deleteRandomHalf(List<String> keys) {
            List<String> deletedKeys = new ArrayList<>();
            List<DeleteResult.Failure> failures = new ArrayList<>();
            for (String key : keys) {
                if (random.nextBoolean()) {
                    deletedKeys.add(key);
                } else {
                    failures.add(new DeleteResult.Failure(key, Kind.THROTTLED, "injected throttling"));
                }
            }
            return new DeleteResult(backingStore.delete(deletedKeys).deletedKeys(), failures);
        }
    }
}
