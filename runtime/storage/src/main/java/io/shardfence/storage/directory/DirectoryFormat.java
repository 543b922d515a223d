package io.shardfence.storage.directory;

import io.shardfence.protocol.env.VersionRange;
import java.util.Arrays;
import java.util.Optional;

/** The values of {@code format_version}, in the order in which a directory passes through them. */
public enum DirectoryFormat {
    VERSION_1("1"),
    VERSION_2("2"),
    MIGRATING_TO_3("3-migrating"),
    VERSION_3("3"),

    VERSION_4("4"),
    VERSION_5("5"),
    VERSION_6("6"),
    VERSION_7("7"),
    VERSION_8("8"),
    VERSION_9("9");

    /** A start creates or migrates to this format. A later one is written only when an upgrade is finalized. */
    public static final DirectoryFormat CURRENT = forClusterVersion(VersionRange.SUPPORTED.min());

    private final String version;

    DirectoryFormat(String version) {
        this.version = version;
    }

    static Optional<DirectoryFormat> findFormat(String version) {
        return Arrays.stream(values())
                .filter(format -> format.version.equals(version))
                .findFirst();
    }

    /** From 8 on, a format has the number of its cluster version. */
    public static DirectoryFormat forClusterVersion(int clusterVersion) {
        return findFormat(String.valueOf(clusterVersion)).orElseThrow();
    }

    public String getVersion() {
        return version;
    }

    public boolean isBefore(DirectoryFormat other) {
        return compareTo(other) < 0;
    }
}
