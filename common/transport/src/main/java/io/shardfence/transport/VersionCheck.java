package io.shardfence.transport;

import io.shardfence.protocol.env.VersionRange;
import java.net.ProtocolException;
import org.jspecify.annotations.Nullable;

/** Decides by cluster versions which peers this process talks to. {@code activeVersion} is 0 in a client, and until a node learns it. */
record VersionCheck(VersionRange supported, int activeVersion) {
    void checkNode(Hello hello) throws ProtocolException {
        int peerActiveVersion = hello.fields().getActiveVersion();
        if (!supported.isCompatible(activeVersion, hello.supportedVersions(), peerActiveVersion)) {
            throw new ProtocolException("node " + hello.sourceId() + " "
                    + formatVersions(hello.supportedVersions(), peerActiveVersion) + ", but this node "
                    + formatVersions(supported, activeVersion) + "; see docs/operating/upgrades.md");
        }
    }

    /** A client need not support the active version, so applications can be upgraded after the finalization. */
    @Nullable
    String findClientRefusal(Hello hello) {
        return supported.overlaps(hello.supportedVersions())
                ? null
                : "the client " + formatVersions(hello.supportedVersions(), 0) + ", but the node "
                        + formatVersions(supported, 0)
                        + "; use the client library of the cluster's release, or of an adjacent one";
    }

    /** Returns whether a connection to a node may stay open. {@code peerRange} is null while the reply to this side's hello is pending. */
    boolean keepsConnection(@Nullable VersionRange peerRange) {
        // Messages follow a hello at once, and the peer has judged that hello by the previous active version.
        return peerRange == null
                ? activeVersion <= supported.min()
                : supported.isCompatible(activeVersion, peerRange, 0);
    }

    private static String formatVersions(VersionRange range, int active) {
        return "supports cluster version " + range + (active == 0 ? "" : " and uses " + active);
    }
}
