package io.shardfence.config;

import java.util.regex.Pattern;

/** The value checks that the parser and the builder share. */
final class Checks {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
    private static final Pattern HOST = Pattern.compile("[A-Za-z0-9._-]{1,253}|[0-9A-Fa-f.]*(:[0-9A-Fa-f.]*){2,7}");

    private Checks() {}

    static void checkRange(String key, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new ConfigException(key + " must be from " + minimum + " to " + maximum + ", but is " + value);
        }
    }

    static void checkName(String key, String value) {
        if (!NAME.matcher(value).matches()) {
            throw new ConfigException(key + " must be 1 to 64 letters, digits, '.', '_' or '-' and begin with a letter"
                    + " or digit, but is " + quoteValue(value));
        }
    }

    static void checkHost(String key, String value) {
        if (!HOST.matcher(value).matches()) {
            throw new ConfigException(
                    key + " must be a host name or an IP address without a port, but is " + quoteValue(value));
        }
    }

    static void checkPath(String key, String value) {
        if (value.isBlank() || !value.equals(replaceControlCharacters(value))) {
            throw new ConfigException(key + " must be a path without control characters, but is " + quoteValue(value));
        }
    }

    /** Returns {@code value} in a form that is safe to print on one line. */
    static String quoteValue(String value) {
        return "'" + replaceControlCharacters(value.length() > 80 ? value.substring(0, 80) + "..." : value) + "'";
    }

    private static String replaceControlCharacters(String value) {
        char[] characters = value.toCharArray();
        for (int i = 0; i < characters.length; i++) {
            if (Character.isISOControl(characters[i])) {
                characters[i] = '?';
            }
        }
        return new String(characters);
    }
}
