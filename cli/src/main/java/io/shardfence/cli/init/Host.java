package io.shardfence.cli.init;

import io.shardfence.coordinator.state.FailureDomain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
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

    private static final Pattern LOGIN_NAME =
            Pattern.compile("root|admin|user|ubuntu|debian|centos|ec2-user|azureuser|deploy|shardfence");
    private static final Pattern IP_ADDRESS = Pattern.compile("[0-9]+(\\.[0-9]+){3}|.*:.*:.*");
    private static final Pattern ZONE_NAME =
            Pattern.compile(ZONE_WORD + "([_-]?([a-z]|[0-9]+[a-z]?))?", Pattern.CASE_INSENSITIVE);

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
        if (text.contains("@") && LOGIN_NAME.matcher(fields[0]).matches()) {
            throw new IllegalArgumentException(
                    "'" + text + "' looks like USER@HOST, but must be HOST or HOST@ZONE; omit the user");
        }
        return new Host(fields[0], fields.length == 2 ? fields[1] : "");
    }

    /** Reads one host from each line, ignoring a header, blank lines and comments that begin with {@code #}. */
    public static List<Host> readFile(Path path) {
        return readFile(path, Host::mayLackZone, "");
    }

    /** As {@link #readFile(Path)}, for hosts that join a cluster. Without a header, their zones must be among {@code knownZones}. */
    public static List<Host> readFile(Path path, Set<String> knownZones) {
        return readFile(path, (host, hosts) -> !knownZones.contains(host.zone()), "the cluster has no such zone, so ");
    }

    /** Only a header with two titles proves that a second field is a zone, and not another host or an alias. */
    private static List<Host> readFile(Path path, BiPredicate<Host, List<Host>> hasDoubtfulZone, String reason) {
        List<String> lines;
        try {
            lines = Files.readString(path).replace("\uFEFF", "").lines().toList();
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + path + " as UTF-8 text: " + e, e);
        }
        List<Host> hosts = new ArrayList<>();
        boolean hasHeader = false;
        boolean hasZoneTitle = false;
        for (int index = 0; index < lines.size(); index++) {
            try {
                String text = removePadding(lines.get(index));
                boolean isHeader = addLine(hosts, text, hasHeader);
                hasHeader |= isHeader;
                hasZoneTitle |= isHeader && text.matches("(?i).*" + ZONE_TITLE);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException(path + ": line " + (index + 1) + ": " + e.getMessage(), e);
            }
        }
        if (!hasHeader && !hosts.isEmpty() && mayBeHeader(hosts.get(0), hosts.subList(1, hosts.size()))) {
            throw new IllegalArgumentException(path + ": '" + hosts.get(0).name()
                    + "' may be a header or a host; begin the file with the header 'host' or 'host zone'");
        }
        for (Host host : hasZoneTitle ? List.<Host>of() : hosts) {
            if (!host.zone().isEmpty() && hasDoubtfulZone.test(host, hosts)) {
                throw new IllegalArgumentException(
                        path + ": '" + host.name() + " " + host.zone()
                                + "' would put host " + host.name() + " into zone " + host.zone() + ", but " + reason
                                + "that may be a mistake; put one 'HOST [ZONE]' on each line, or confirm the zones with the header 'host zone'");
            }
        }
        return hosts;
    }

    /** Returns whether the fields look like two hosts, like a line of /etc/hosts, or like a zone and then a host. */
    private boolean mayLackZone(List<Host> hosts) {
        if (ZONE_NAME.matcher(zone).matches()) {
            return false;
        }
        boolean isNumberedLikeHost = zone.matches(".*[0-9].*")
                && name.replaceAll("[0-9]+", "0").equalsIgnoreCase(zone.replaceAll("[0-9]+", "0"));
        boolean mayBeAlias = IP_ADDRESS.matcher(name).matches()
                && zone.matches(".*(\\..*|[0-9])")
                && hosts.stream()
                        .noneMatch(other ->
                                other.zone().equals(zone) && !other.name().equals(name));
        return isNumberedLikeHost
                || mayBeAlias
                || IP_ADDRESS.matcher(zone).matches()
                || ZONE_NAME.matcher(name).matches();
    }

    /** Removes a comment, and the quotes and final separators that a spreadsheet adds. */
    private static String removePadding(String line) {
        return line.replaceFirst("#.*", "").replace("\"", "").replaceAll("^\\h+|[\\h,;]+$", "");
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
    private static boolean addLine(List<Host> hosts, String text, boolean hasHeader) {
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
