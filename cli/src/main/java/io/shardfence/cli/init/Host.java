package io.shardfence.cli.init;

import io.shardfence.coordinator.state.FailureDomain;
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
public record Host(String name, String zone) {
    private static final Pattern SEPARATOR = Pattern.compile("\\h*[@,;]\\h*|\\h+");
    private static final String HOST_TITLE = "(host([ _-]?name)?s?|address|fqdns?)";
    private static final String ZONE_WORD =
            "(zone|rack|az|availability[ _-]?zone|dc|data[ _-]?cent(er|re)|region|site|location)([ _-]?(name|id))?s?";
    private static final String ZONE_TITLE = "[\\h@,;]+\\[?" + ZONE_WORD + "]?";
    /** A field that consists only of words that occur in titles, such as {@code PrivateIpAddress}. */
    private static final Pattern TITLE_WORDS = Pattern.compile(
            "((host|name|node|server|machine|computer|instance|vm|ipv[46]|ip|address|addr|dns|fqdn|private|public|internal"
                    + "|external|list|id|" + ZONE_WORD + ")s?[_-]?)++",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern UNDERLINE = Pattern.compile("[-=+|\\h,;]*");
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
        Map<String, String> spellings = new TreeMap<>();
        for (String name : names) {
            String first = spellings.putIfAbsent(FailureDomain.normalizeName(name), name);
            if (first != null && !first.equals(name)) {
                throw new IllegalArgumentException("the " + kind + " '" + first + "' and '" + name
                        + "' differ only in case or a final dot; use one spelling");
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
    public static List<Host> readFile(Path path) {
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
        if (!hasHeader && !hosts.isEmpty() && mayBeHeader(hosts.get(0), hosts.subList(1, hosts.size()))) {
            throw new IllegalArgumentException(path + ": '" + hosts.get(0).name()
                    + "' may be a header or a host; begin the file with the header 'host' or 'host zone'");
        }
        return hosts;
    }

    /** No list of titles is complete, so a first line that is unlike all the others is suspect too. */
    private static boolean mayBeHeader(Host first, List<Host> others) {
        boolean hasZoneTitle = TITLE_WORDS.matcher(first.zone()).matches();
        return TITLE_WORDS.matcher(first.name()).matches()
                || (hasZoneTitle
                        && others.stream().noneMatch(other -> other.zone().equals(first.zone())))
                || (!first.hasDigitOrDot()
                        && (hasZoneTitle
                                || (!others.isEmpty() && others.stream().allMatch(Host::hasDigitOrDot))));
    }

    private boolean hasDigitOrDot() {
        return name.matches(".*[0-9.].*");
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
        } else if (!UNDERLINE.matcher(text).matches()) {
            if (SEPARATOR.split(text, -1)[0].matches("(?i)" + ZONE_WORD) && hosts.isEmpty() && !hasHeader) {
                throw new IllegalArgumentException("the columns must be HOST and then ZONE, but are '" + text + "'");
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
