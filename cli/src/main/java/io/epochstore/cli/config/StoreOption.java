package io.epochstore.cli.config;

import io.epochstore.objectstore.s3.StoreUri;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code --store} option of the commands that access the object store directly. */
public final class StoreOption {
    @Option(
            names = "--store",
            required = true,
            paramLabel = "URI",
            scope = ScopeType.INHERIT,
            description = "Comma-separated s3://bucket[/prefix][?endpoint=URL&region=NAME].")
    private String uris;

    public static StoreOption of(String uris) {
        var option = new StoreOption();
        option.uris = uris;
        return option;
    }

    public List<StoreUri> parseUris() {
        return StoreUri.parseList(uris);
    }
}
