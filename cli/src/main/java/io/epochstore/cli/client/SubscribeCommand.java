package io.epochstore.cli.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstore.cli.output.StandardOutput;
import io.epochstore.client.EpochstoreClient;
import io.epochstore.client.PrefixPosition;
import io.epochstore.client.PrefixSubscription;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command {@code segment subscribe}. */
@Command(
        name = "subscribe",
        description =
                "Print the bytes of all present and future segments with a prefix as JSON lines, by default from their current lengths.")
final class SubscribeCommand implements Callable<Integer> {
    private static final Pattern SHARE_PATTERN = Pattern.compile("(\\d{1,5})/(\\d{1,5})");
    private static final int SAVE_INTERVAL_SECONDS = 1;

    /** The heap holds up to eight windows while the output is blocked. */
    private static final int WINDOW_BYTES = ConnectionOptions.computeSubscriptionWindowBytes(
                    Runtime.getRuntime().maxMemory())
            / 8;

    /** How long a signal waits for blocked output before the process exits within a line. */
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

    @Option(names = "--prefix", paramLabel = "PREFIX", defaultValue = "", description = "The start of the names.")
    private String prefix;

    @Option(names = "--from-start", description = "Without a stored position, start at the first retained bytes.")
    private boolean fromStart;

    @Option(
            names = "--position-file",
            paramLabel = "FILE",
            description = "Resume from this file if it exists, and store the position in it every second and at exit.")
    private @Nullable Path positionFile;

    @Option(
            names = "--share",
            paramLabel = "INDEX/COUNT",
            defaultValue = "0/1",
            description = "Follow only the containers whose id modulo COUNT is INDEX.")
    private String share;

    @Option(names = "--keep-going", description = "Print an error line for undeliverable bytes, instead of exiting.")
    private boolean keepGoing;

    @Mixin
    private ConnectionOptions connection;

    /** Guarded by this, once the subscription has started. */
    private @Nullable PrefixPosition savedPosition;

    @Override
    public Integer call() throws IOException {
        Matcher shareMatcher = SHARE_PATTERN.matcher(share);
        checkArgument(shareMatcher.matches(), "--share '%s' is not INDEX/COUNT, such as 0/3", share);
        try (EpochstoreClient client =
                connection.connectClient(config -> config.setSubscriptionWindowBytes(WINDOW_BYTES))) {
            int containerCount = client.getContainerCount();
            PrefixPosition initial = (fromStart
                            ? PrefixPosition.atStart(prefix, containerCount)
                            : PrefixPosition.atEnd(prefix, containerCount))
                    .selectShare(Integer.parseInt(shareMatcher.group(1)), Integer.parseInt(shareMatcher.group(2)));
            checkArgument(
                    !initial.getContainerIds().isEmpty(),
                    "--share %s has none of the %s containers",
                    share,
                    containerCount);
            PrefixPosition start = loadPosition(initial);
            // An unwritable file must fail the command before it prints anything.
            savePosition(start);
            var started = new CompletableFuture<PrefixSubscription>();
            // A container that the file has at its end would start at its later lengths after a crash, and so skip
            // bytes.
            var printer = new PrefixEventPrinter(
                    StandardOutput.openStream(),
                    keepGoing,
                    /* flushesEachLine= */ positionFile != null,
                    () -> saveProgress(started.join()));
            try (PrefixSubscription subscription = client.subscribePrefix(start, printer)) {
                started.complete(subscription);
                followUntilEnd(subscription, printer);
            }
        }
        return 0;
    }

    private void followUntilEnd(PrefixSubscription subscription, PrefixEventPrinter printer) {
        var finished = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            subscription.close();
            if (!Uninterruptibles.awaitUninterruptibly(finished, SHUTDOWN_TIMEOUT)) {
                saveProgress(subscription);
            }
        }));
        CompletableFuture<PrefixPosition> completion = subscription.getCompletion();
        try {
            for (boolean ended = false; !ended; ) {
                ended = completion
                        .handle((_, _) -> true)
                        .completeOnTimeout(false, SAVE_INTERVAL_SECONDS, SECONDS)
                        .join();
                saveProgress(subscription);
            }
            printer.flushLines();
        } finally {
            finished.countDown();
        }
        completion.join();
    }

    private synchronized void saveProgress(PrefixSubscription subscription) {
        PrefixPosition position = positionFile == null ? null : subscription.getPosition();
        if (position != null && !position.equals(savedPosition)) {
            try {
                savePosition(position);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }

    private PrefixPosition loadPosition(PrefixPosition initial) throws IOException {
        if (positionFile == null || Files.notExists(positionFile)) {
            return initial;
        }
        PrefixPosition stored = PrefixPosition.fromByteArray(Files.readAllBytes(positionFile));
        checkArgument(
                stored.getNamePrefix().equals(prefix)
                        && stored.getContainerIds().equals(initial.getContainerIds()),
                "%s has %s, which does not match --prefix '%s' and --share %s",
                positionFile,
                stored,
                prefix,
                share);
        return stored;
    }

    private void savePosition(PrefixPosition position) throws IOException {
        if (positionFile != null) {
            Path temporaryFile = positionFile.resolveSibling(positionFile.getFileName() + ".tmp");
            Files.write(temporaryFile, position.toByteArray(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
            Files.move(temporaryFile, positionFile, ATOMIC_MOVE);
            savedPosition = position;
        }
    }
}
