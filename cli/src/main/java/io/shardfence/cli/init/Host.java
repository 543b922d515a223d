package io.shardfence.cli.init;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** A machine, and its zone or the empty string. */
record Host(String name, String zone) {
    private static final Pattern SEPARATOR = Pattern.compile("\\h*[@,;]\\h*|\\h+");
    private static final String HOST_TITLE = "(host([ _-]?name)?s?|address|fqdns?)";
    private static final String ZONE_TITLE =
            "[\\h@,;]+\\[?(zone|rack|az|availability[ _-]?zone|dc|data[ _-]?cent(er|re)|region|site|location)s?]?";
    private static final Pattern AMBIGUOUS_TITLE =
            Pattern.compile("(name|(node|server|machine)([ _-]?name)?|ip([ _-]?address)?)s?", Pattern.CASE_INSENSITIVE);
    private static final Pattern HEADER = Pattern.compile(
            HOST_TITLE + "(" + ZONE_TITLE + ")?|" + AMBIGUOUS_TITLE.pattern() + ZONE_TITLE, Pattern.CASE_INSENSITIVE);

    /** Refuses two spellings of one host or zone, which would count as separate failure domains. */
    static void requireOneSpelling(List<Host> hosts) {
        requireOneSpelling("hosts", hosts.stream().map(Host::name).toList());
        requireOneSpelling("zones", hosts.stream().map(Host::zone).toList());
    }

    private static void requireOneSpelling(String kind, List<String> names) {
        Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String name : names) {
            String first = spellings.putIfAbsent(name, name);
            if (first != null && !first.equals(name)) {
                throw new IllegalArgumentException(
                        "the " + kind + " '" + first + "' and '" + name + "' differ only in case; use one spelling");
            }
        }
    }

    /** Parses {@code HOST}, or {@code HOST} and {@code ZONE} with {@code @}, spaces, a comma or a semicolon between. */
    static Host parse(String text) {
        String[] fields = SEPARATOR.split(text.strip(), -1);
        if (fields.length > 2 || Arrays.asList(fields).contains("")) {
            throw new IllegalArgumentException("a host must be HOST or HOST@ZONE, but is '" + text + "'");
        }
        return new Host(fields[0], fields.length == 2 ? fields[1] : "");
    }

    /** Reads one host from each line, ignoring a header, blank lines and comments that begin with {@code #}. */
    static List<Host> readFile(Path path) {
        List<String> lines;
        try {
            lines = Files.readString(path).replace("\uFEFF", "").lines().toList();
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + path + " as UTF-8 text: " + e, e);
        }
        List<Host> hosts = new ArrayList<>();
        boolean hasHeader = false;
        for (int index = 0; index < lines.size(); index++) {
            try {
                hasHeader |= addLine(hosts, lines.get(index), hasHeader);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(path + ": line " + (index + 1) + ": " + e.getMessage(), e);
            }
        }
        return hosts;
    }

    /** Returns whether the line is a header. */
    private static boolean addLine(List<Host> hosts, String line, boolean hasHeader) {
        // A spreadsheet quotes cells and pads rows with separators.
        String text = line.replaceFirst("#.*", "").replace("\"", "").replaceAll("^\\h+|[\\h,;]+$", "");
        if (HEADER.matcher(text).matches()) {
            if (!hosts.isEmpty()) {
                throw new IllegalArgumentException("the header '" + text + "' follows host '"
                        + hosts.get(0).name() + "'; put the header first, and begin any title with #");
            }
            return true;
        } else if (!text.isBlank()) {
            if (SEPARATOR.split(text, -1)[0].equalsIgnoreCase("zone")) {
                throw new IllegalArgumentException("the columns must be HOST and then ZONE, but are '" + text + "'");
            }
            if (!hasHeader && hosts.isEmpty() && AMBIGUOUS_TITLE.matcher(text).matches()) {
                throw new IllegalArgumentException(
                        "'" + text + "' may be a header or a host; begin the file with the header 'host'");
            }
            if (!hasHeader && text.matches(".*[,;].*")) {
                throw new IllegalArgumentException(
                        "'" + text
                                + "' may be several hosts or a host and its zone; put one 'HOST [ZONE]' on each line, or begin the file with the header 'host,zone'");
            }
            hosts.add(parse(text));
        }
        return false;
    }
}
