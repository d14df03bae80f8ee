package io.epochstore.core.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A text file of stored objects: for each, a line with its key, lines of hexadecimal content, and an empty line. */
public final class ObjectArchive {
    private static final BaseEncoding ENCODING =
            BaseEncoding.base16().lowerCase().withSeparator("\n", 96);

    private ObjectArchive() {}

    public static NavigableMap<String, byte[]> readObjects(int formatVersion, String fileName) {
        NavigableMap<String, byte[]> objects = new TreeMap<>();
        try {
            for (String entry : Splitter.on("\n\n")
                    .omitEmptyStrings()
                    .split(String.join(
                            "\n",
                            Resources.readLines(
                                    Resources.getResource("format-v" + formatVersion + "/" + fileName), UTF_8)))) {
                int keyLength = entry.indexOf('\n');
                objects.put(entry.substring(0, keyLength), ENCODING.decode(entry.substring(keyLength)));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return objects;
    }

    /** Writes an archive under {@code target}, from where a new format version can adopt it. */
    public static void writeCandidate(String fileName, Map<String, byte[]> objects) {
        var text = new StringBuilder();
        objects.forEach((key, content) ->
                text.append(key).append('\n').append(ENCODING.encode(content)).append("\n\n"));
        try {
            Files.writeString(Path.of("target", fileName), text);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
