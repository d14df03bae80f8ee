package io.epochstore.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Gives {@code principal} a role on the segments whose names start with {@code namePrefix}, which may be empty. */
public record Grant(String principal, Role role, String namePrefix) {
    private static final Splitter FIELDS =
            Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().limit(3);
    private static final Pattern FURTHER_GRANT =
            Pattern.compile("\\S\\s+(read|write|admin|node)(\\s|$)", Pattern.CASE_INSENSITIVE);

    /** A set of permissions. */
    public enum Role {
        READ,
        WRITE,
        ADMIN,
        NODE;

        boolean includes(Permission permission) {
            return switch (this) {
                case READ -> permission == Permission.READ || permission == Permission.DESCRIBE;
                case WRITE -> permission == Permission.WRITE || permission == Permission.DESCRIBE;
                case ADMIN -> permission != Permission.COORDINATE;
                case NODE -> permission == Permission.COORDINATE;
            };
        }
    }

    public Grant {
        checkArgument(
                role != Role.NODE || namePrefix.isEmpty(), "the role node takes no prefix, but has '%s'", namePrefix);
        checkArgument(!namePrefix.endsWith("*"), "the prefix '%s' is not a pattern: omit the '*'", namePrefix);
    }

    /** Parses {@code PRINCIPAL ROLE [PREFIX]}. */
    public static Grant parse(String text) {
        List<String> fields = FIELDS.splitToList(text.strip());
        checkArgument(
                text.strip().lines().count() <= 1, "a grant has several lines; make each grant a list item of its own");
        checkArgument(fields.size() >= 2, "'%s' is not PRINCIPAL ROLE [PREFIX]", text);
        Role role = Enums.getIfPresent(Role.class, fields.get(1).toUpperCase(Locale.ROOT))
                .toJavaUtil()
                .orElseThrow(() -> new IllegalArgumentException(
                        "'" + fields.get(1) + "' is not one of the roles read, write, admin, node"));
        // YAML joins a list item that lacks its dash to the previous one.
        checkArgument(
                fields.size() == 2 || !FURTHER_GRANT.matcher(fields.get(2)).find(),
                "'%s' looks like several grants; make each grant a list item of its own",
                text);
        return new Grant(fields.get(0), role, fields.size() == 2 ? "" : fields.get(2));
    }

    /** Returns the text that {@link #parse} accepts. */
    @Override
    public String toString() {
        return principal + " " + role.name().toLowerCase(Locale.ROOT) + (namePrefix.isEmpty() ? "" : " " + namePrefix);
    }
}
