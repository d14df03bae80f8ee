package io.epochstore.cli.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstore.backup.repository.Repository;
import io.epochstore.cli.output.CommandFailedException;
import io.epochstore.cli.output.ExitCodes;
import io.epochstore.objectstore.s3.S3Stores;
import io.epochstore.objectstore.s3.StoreUri;
import io.epochstore.runtime.Environment;
import io.epochstore.runtime.SystemEnvironment;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The option that locates a backup repository. */
public final class RepositoryOption {
    @Option(
            names = "--repository",
            required = true,
            paramLabel = "URI",
            description = "The bucket or prefix of the backups: s3://bucket[/prefix][?endpoint=URL&region=NAME].")
    private String uri;

    static RepositoryOption of(String uri) {
        var option = new RepositoryOption();
        option.uri = uri;
        return option;
    }

    public StoreUri parseUri() {
        List<StoreUri> uris = StoreUri.parseList(uri);
        checkArgument(uris.size() == 1, "--repository must be one URI, but lists %s", uris.size());
        return uris.getFirst();
    }

    /** Makes no request. */
    public S3Stores openBucket(Environment environment) {
        return S3Stores.open(List.of(parseUri()), environment, ByteBufAllocator.DEFAULT, "backup");
    }

    /** Runs {@code action} on the existing repository. */
    public void useRepository(Consumer<Repository> action) {
        Environment environment = SystemEnvironment.create();
        try (S3Stores bucket = openBucket(environment)) {
            action.accept(Repository.open(bucket.getRetryingStore(), environment)
                    .orElseThrow(() ->
                            new CommandFailedException(ExitCodes.NOT_FOUND, uri + " is not a backup repository")));
        }
    }
}
