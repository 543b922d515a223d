package io.shardfence.protocol.env;

/** The cluster has finalized a version that this build lacks. The node must stop, and its disk is valid for a later build. */
public final class UnsupportedVersionException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnsupportedVersionException(int clusterVersion, VersionRange supported) {
        super("the cluster version is " + clusterVersion + ", but this release supports " + supported
                + "; the upgrade was finalized, so start the node with the later release");
    }
}
