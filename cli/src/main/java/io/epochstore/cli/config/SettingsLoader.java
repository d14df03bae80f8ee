package io.epochstore.cli.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * Makes each option of a command a key of a file and an environment variable. A flag overrides the environment, which
 * overrides the file. All three use the option's converter, so a new setting is only a new {@code @Option}.
 */
public final class SettingsLoader {
    private static final Set<String> FLAG_ONLY_KEYS = Set.of("config", "check", "help", "version");

    private final CommandSpec command;

    /** Creates a loader for {@code command}, whose arguments are already parsed. It must have no required option. */
    public SettingsLoader(CommandSpec command) {
        this.command = command;
    }

    /**
     * Sets the options that have no flag.
     *
     * @param variablePrefix with {@code APP_}, the variable {@code APP_MAX_SIZE} sets {@code --max-size}
     * @throws IllegalArgumentException naming the origin of an unknown key or an invalid value
     */
    public void applySettings(@Nullable Path file, Map<String, String> environment, String variablePrefix)
            throws IOException {
        if (file != null) {
            applySource(new SettingsFile(file).readSettings());
        }
        applySource(readVariables(environment, variablePrefix));
    }

    /** Returns a line for each setting that has a value. */
    public List<String> formatSettings() {
        return command.options().stream()
                .filter(option -> !FLAG_ONLY_KEYS.contains(getKey(option)) && option.getValue() != null)
                .map(option -> getKey(option) + " = " + formatValue(option.getValue()))
                .sorted()
                .toList();
    }

    private static String formatValue(Object value) {
        return value instanceof Duration duration ? duration.toMillis() + "ms" : value.toString();
    }

    private static String getKey(OptionSpec option) {
        return option.longestName().substring("--".length());
    }

    /** The items of a list are on separate lines, since no other separator is impossible in a segment name. */
    private static List<Setting> readVariables(Map<String, String> environment, String prefix) {
        List<Setting> settings = new ArrayList<>();
        new TreeMap<>(environment).forEach((variable, text) -> {
            if (variable.startsWith(prefix)) {
                String key = variable.substring(prefix.length())
                        .toLowerCase(Locale.ROOT)
                        .replace('_', '-');
                Splitter.onPattern("\\s*\\n\\s*")
                        .split(text.strip())
                        .forEach(value -> settings.add(new Setting(key, value, variable)));
            }
        });
        return settings;
    }

    private void applySource(List<Setting> settings) {
        Multimaps.index(settings, Setting::key).asMap().values().forEach(values -> applyValues(List.copyOf(values)));
    }

    private void applyValues(List<Setting> settings) {
        Setting first = settings.getFirst();
        OptionSpec option = command.optionsMap().get("--" + first.key());
        if (option == null || FLAG_ONLY_KEYS.contains(first.key())) {
            throw new IllegalArgumentException("%s: unknown setting '%s' (see '%s --help')"
                    .formatted(first.origin(), first.key(), command.qualifiedName()));
        }
        checkArgument(
                option.isMultiValue() || settings.size() == 1,
                "%s: '%s' takes one value, not a list",
                first.origin(),
                first.key());
        // A second instance of the command converts the values, because parsing resets all options of its target.
        var parser = new CommandLine(command.userObject().getClass()).setCaseInsensitiveEnumValuesAllowed(true);
        List<Object> values =
                settings.stream().map(setting -> convertValue(parser, setting)).toList();
        if (!command.commandLine().getParseResult().hasMatchedOption(option)) {
            option.setValue(
                    option.isMultiValue()
                            ? values.stream()
                                    .flatMap(value -> ((List<?>) value).stream())
                                    .toList()
                            : values.getFirst());
        }
    }

    private static Object convertValue(CommandLine parser, Setting setting) {
        checkArgument(!setting.value().isBlank(), "%s: '%s' has no value", setting.origin(), setting.key());
        try {
            parser.parseArgs("--" + setting.key() + "=" + setting.value());
            return parser.getCommandSpec().findOption(setting.key()).getValue();
        } catch (CommandLine.ParameterException invalid) {
            throw new IllegalArgumentException(setting.origin() + ": " + invalid.getMessage(), invalid);
        }
    }
}
