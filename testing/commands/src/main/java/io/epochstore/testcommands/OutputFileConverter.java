package io.epochstore.testcommands;

import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Refuses an unwritable output file before a run, so that the result of a long run is not lost after it. */
final class OutputFileConverter implements ITypeConverter<Path> {
    @Override
    public Path convert(String value) {
        Path file = Path.of(value).toAbsolutePath();
        Path directory = file.getParent();
        if (directory == null
                || !Files.isDirectory(directory)
                || !Files.isWritable(directory)
                || Files.isDirectory(file)) {
            throw new TypeConversionException("'" + value + "' is not a file in a writable directory");
        }
        return file;
    }
}
