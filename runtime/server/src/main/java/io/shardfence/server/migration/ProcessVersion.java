package io.shardfence.server.migration;

import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.NodeVersion;
import io.shardfence.protocol.env.VersionRange;
import io.shardfence.storage.directory.DataDirectory;
import io.shardfence.storage.directory.DirectoryFormat;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Binds a node's active cluster version to its data directory and its connections. */
public final class ProcessVersion {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessVersion.class);

    private ProcessVersion() {}

    /** It must run on the logic thread, after the migration. */
    public static NodeVersion createVersion(DataDirectory directory, Network network) {
        // Only a jar has a manifest.
        String release =
                Objects.requireNonNullElse(ProcessVersion.class.getPackage().getImplementationVersion(), "development");
        NodeVersion version = new NodeVersion(release, VersionRange.SUPPORTED, activeVersion -> {
            raiseFormat(directory, activeVersion);
            network.setVersions(VersionRange.SUPPORTED, activeVersion);
        });
        if (DirectoryFormat.CURRENT.isBefore(directory.getFormat())) {
            version.activateVersion(Integer.parseInt(directory.getFormat().getVersion()));
        }
        return version;
    }

    /** It blocks the logic thread for two syncs, once for each upgrade. */
    private static void raiseFormat(DataDirectory directory, int clusterVersion) {
        DirectoryFormat format = DirectoryFormat.forClusterVersion(clusterVersion);
        if (directory.getFormat().isBefore(format)) {
            directory.setFormat(format);
            LOG.info("using cluster version {}; earlier releases no longer open the data directory", clusterVersion);
        }
    }
}
