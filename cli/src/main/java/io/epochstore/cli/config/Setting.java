package io.epochstore.cli.config;

/**
 * One value of an option, from a file or the environment.
 *
 * @param key the option's name without its leading dashes
 * @param origin where the value was written, for error messages
 */
record Setting(String key, String value, String origin) {}
