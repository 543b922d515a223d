package io.shardfence.protocol.env;

/**
 * The cluster versions that a build supports, inclusive. The cluster version selects the formats that nodes write and the way in
 * which replicas apply entries, so that builds of adjacent releases can run together. See docs/operating/upgrades.md.
 */
public record VersionRange(int min, int max) {
    /** The cluster version that release 0.8.0 adds. Below it, nodes write and apply only what 0.7.0 does. */
    public static final int VERSION_9 = 9;

    /** The range of this build. */
    public static final VersionRange SUPPORTED = new VersionRange(8, VERSION_9);

    private static final int FIRST_VERSION = 8;

    /** Returns the version that a stored field stands for. Releases before the first cluster version left that field 0. */
    public static int decodeVersion(int storedVersion) {
        return storedVersion == 0 ? FIRST_VERSION : storedVersion;
    }

    public boolean contains(int version) {
        return min <= version && version <= max;
    }

    public boolean overlaps(VersionRange other) {
        return min <= other.max && other.min <= max;
    }

    /** Returns whether a node of this range may talk to one of {@code peerRange}. An active version is 0 until its node learns one. */
    public boolean isCompatible(int activeVersion, VersionRange peerRange, int peerActiveVersion) {
        return overlaps(peerRange)
                && (activeVersion == 0 || peerRange.contains(activeVersion))
                && (peerActiveVersion == 0 || contains(peerActiveVersion));
    }

    @Override
    public String toString() {
        return min == max ? String.valueOf(min) : min + " to " + max;
    }
}
