package io.epochstore.server.monitoring;

import com.google.common.html.HtmlEscapers;
import java.util.List;

/** A table that escapes all of its text. Not thread-safe. */
final class HtmlTable {
    private final StringBuilder html = new StringBuilder();
    private final int textColumnCount;
    private final int columnCount;

    /** The columns after the first {@code textColumnCount} hold numbers. */
    HtmlTable(String caption, int textColumnCount, String... headings) {
        this.textColumnCount = textColumnCount;
        this.columnCount = headings.length;
        html.append(renderElement("caption", "text", caption));
        appendRow("th", "heading", List.of(headings));
    }

    /** {@code tag} and {@code cssClass} must be constants. */
    static String renderElement(String tag, String cssClass, String text) {
        return "<" + tag + " class=\"" + cssClass + "\">"
                + HtmlEscapers.htmlEscaper().escape(text) + "</" + tag + ">";
    }

    /** Adds a row, which is highlighted unless it is {@code healthy}. Omitted trailing cells are empty. */
    void addRow(boolean healthy, List<?> cells) {
        appendRow("td", healthy ? "healthy" : "unhealthy", cells);
    }

    String toHtml() {
        return "<section><table>" + html + "</table></section>\n";
    }

    private void appendRow(String cellTag, String cssClass, List<?> cells) {
        html.append("<tr class=\"").append(cssClass).append("\">");
        for (int index = 0; index < columnCount; index++) {
            String text = index < cells.size() ? String.valueOf(cells.get(index)) : "";
            html.append(renderElement(cellTag, index < textColumnCount ? "text" : "number", text));
        }
        html.append("</tr>\n");
    }
}
