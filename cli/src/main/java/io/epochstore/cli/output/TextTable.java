package io.epochstore.cli.output;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Formats rows as aligned columns. */
public final class TextTable {
    private TextTable() {}

    public static String formatMegabytes(long bytes) {
        return String.format(Locale.ROOT, "%.1f", bytes / 1e6);
    }

    /** Aligns {@code rows} under the space-separated {@code header}. A row may omit its last cells. */
    public static String formatTable(String header, Stream<List<Object>> rows) {
        List<List<String>> cells = Stream.concat(
                        Stream.of(Splitter.on(' ').splitToList(header)),
                        rows.map(row -> row.stream().map(Object::toString).toList()))
                .toList();
        int[] widths = new int[cells.getFirst().size()];
        for (List<String> row : cells) {
            for (int column = 0; column < row.size(); column++) {
                widths[column] = Math.max(widths[column], row.get(column).length());
            }
        }
        return cells.stream().map(row -> formatRow(row, widths)).collect(Collectors.joining("\n"));
    }

    private static String formatRow(List<String> row, int[] widths) {
        return IntStream.range(0, row.size())
                .mapToObj(column -> Strings.padEnd(row.get(column), widths[column], ' '))
                .collect(Collectors.joining("  "))
                .stripTrailing();
    }
}
