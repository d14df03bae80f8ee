package io.epochstore.knownbug;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The known issues, the expected failures and the journal must name the same bugs. */
class KnownIssuesTest {
    private static final Path ROOT = Path.of("../..");

    @Test
    void knownIssuesListExactlyTheExpectedFailures() throws IOException {
        String knownIssues = Files.readString(ROOT.resolve("docs/known-issues.md"));

        assertThat(findGroups("\\(\\.\\./journal/bugs/(bug-[a-z0-9.-]+)\\.md\\)", knownIssues))
                .containsExactlyInAnyOrderElementsOf(findExpectedFailures())
                .allSatisfy(entry -> assertThat(ROOT.resolve("journal/bugs/" + entry + ".md"))
                        .exists());
    }

    private static Set<String> findExpectedFailures() throws IOException {
        Set<String> entries = new TreeSet<>();
        for (String module : findGroups("<module>(.*)</module>", Files.readString(ROOT.resolve("pom.xml")))) {
            try (Stream<Path> paths = Files.walk(ROOT.resolve(module).resolve("src"))) {
                for (Path source :
                        paths.filter(path -> path.toString().endsWith(".java")).toList()) {
                    entries.addAll(findGroups("expectFailure\\(\\s*\"(bug-[a-z0-9.-]+)\"", Files.readString(source)));
                }
            }
        }
        return entries;
    }

    private static List<String> findGroups(String regex, String text) {
        return Pattern.compile(regex)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
