package io.epochstore.protocol;

/** Prepares text from a caller for an error message or a log line. */
public final class UserText {
    /** Holds a message with two segment names or object keys. */
    private static final int MAX_LENGTH = 1024;

    private UserText() {}

    /** Returns {@code text} as one line of bounded length, in which control characters are escaped. */
    public static String sanitizeText(String text) {
        return sanitizeText(text, MAX_LENGTH);
    }

    /** Like {@link #sanitizeText(String)}, but cuts the line after about {@code maxLength} characters. */
    public static String sanitizeText(String text, int maxLength) {
        var line = new StringBuilder();
        int index = 0;
        while (index < text.length() && line.length() < maxLength) {
            int codePoint = text.codePointAt(index);
            index += Character.charCount(codePoint);
            switch (Character.getType(codePoint)) {
                case Character.CONTROL, Character.LINE_SEPARATOR, Character.PARAGRAPH_SEPARATOR, Character.SURROGATE ->
                    line.append("\\u%04X".formatted(codePoint));
                default -> line.appendCodePoint(codePoint);
            }
        }
        return index == text.length() ? line.toString() : line + "... (" + text.length() + " characters)";
    }
}
