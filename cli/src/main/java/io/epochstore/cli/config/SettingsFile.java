package io.epochstore.cli.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads a YAML mapping whose values are scalars or lists of scalars. Scalars stay text: {@code 010} is not 8. */
final class SettingsFile {
    private final Path file;

    SettingsFile(Path file) {
        this.file = file;
    }

    List<Setting> readSettings() throws IOException {
        try (var reader = new UnicodeReader(Files.newInputStream(file))) {
            Node document = new Yaml().compose(reader);
            return document == null ? List.of() : toSettings(document);
        } catch (MarkedYAMLException invalid) {
            throw new IllegalArgumentException(
                    formatOrigin(invalid.getProblemMark()) + ": invalid YAML: " + invalid.getProblem(), invalid);
        } catch (YAMLException invalid) {
            throw new IllegalArgumentException(
                    file + " is not YAML in UTF-8 or UTF-16: " + invalid.getMessage(), invalid);
        }
    }

    private List<Setting> toSettings(Node document) {
        checkArgument(
                document instanceof MappingNode,
                "%s: expected lines of the form 'key: value'",
                formatOrigin(document.getStartMark()));
        List<Setting> settings = new ArrayList<>();
        Set<String> keys = new HashSet<>();
        for (NodeTuple entry : ((MappingNode) document).getValue()) {
            String key = getText(entry.getKeyNode(), "a key").toLowerCase(Locale.ROOT);
            checkArgument(
                    keys.add(key),
                    "%s: duplicate key '%s'",
                    formatOrigin(entry.getKeyNode().getStartMark()),
                    key);
            List<Node> values =
                    entry.getValueNode() instanceof SequenceNode list ? list.getValue() : List.of(entry.getValueNode());
            for (Node value : values) {
                settings.add(new Setting(
                        key, getText(value, "a value of '" + key + "'"), formatOrigin(value.getStartMark())));
            }
        }
        return settings;
    }

    private String getText(Node node, String description) {
        checkArgument(
                node instanceof ScalarNode, "%s: %s cannot be nested", formatOrigin(node.getStartMark()), description);
        return ((ScalarNode) node).getValue();
    }

    private String formatOrigin(Mark position) {
        return file + ":" + (position.getLine() + 1);
    }
}
