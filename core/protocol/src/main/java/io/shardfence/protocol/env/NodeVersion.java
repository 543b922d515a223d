package io.shardfence.protocol.env;

import io.shardfence.protocol.wire.VersionReport;
import java.util.function.IntConsumer;

/**
 * The build of one process, and the highest cluster version that it has learned from a topology or from any of its shards. That
 * active version gates messages and local files. It must not gate how an entry is applied, because replicas learn it at different
 * indexes. Only the logic thread may use this class.
 */
public final class NodeVersion {
    private final VersionRange supported;
    private final IntConsumer onActivation;
    private VersionReport report;

    /** {@code onActivation} gets each new active version before the node uses it, and must record it durably within the call. */
    public NodeVersion(String release, VersionRange supported, IntConsumer onActivation) {
        this.supported = supported;
        this.onActivation = onActivation;
        report = VersionReport.newBuilder()
                .setRelease(release)
                .setMinVersion(supported.min())
                .setMaxVersion(supported.max())
                .build();
    }

    /** Returns the version of a process of this build that has no data directory. */
    public static NodeVersion createDefault() {
        return new NodeVersion("", VersionRange.SUPPORTED, version -> {});
    }

    /**
     * The model's ActivateVersion. It must precede every use of state, or of a message, that has the cluster version {@code version}.
     *
     * @throws UnsupportedVersionException if {@code version} is above this build's range
     */
    public void activateVersion(int version) {
        if (version > supported.max()) {
            throw new UnsupportedVersionException(version, supported);
        }
        // A version below the range is that of an old entry, which the log still holds.
        if (version > report.getActiveVersion() && version >= supported.min()) {
            onActivation.accept(version);
            report = report.toBuilder().setActiveVersion(version).build();
        }
    }

    public VersionReport getReport() {
        return report;
    }
}
