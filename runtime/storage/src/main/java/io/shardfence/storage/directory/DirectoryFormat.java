package io.shardfence.storage.directory;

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
    VERSION_8("8");

    public static final DirectoryFormat CURRENT = VERSION_8;

    private final String version;

    DirectoryFormat(String version) {
        this.version = version;
    }

    static Optional<DirectoryFormat> findFormat(String version) {
        return Arrays.stream(values())
                .filter(format -> format.version.equals(version))
                .findFirst();
    }

    public String getVersion() {
        return version;
    }

    public boolean isBefore(DirectoryFormat other) {
        return compareTo(other) < 0;
    }
}
