package io.shardfence.server;

import io.netty.channel.epoll.Epoll;
import io.shardfence.config.ConfigException;
import io.shardfence.config.DescriptorLimits;

/** Refuses a machine on which a node would run with weaker guarantees. See journal/decisions/process-environment.md. */
final class PlatformCheck {
    private PlatformCheck() {}

    static void checkPlatform() {
        if (!Epoll.isAvailable()) {
            throw new ConfigException(
                    "cannot load the epoll library, without which a write that its client has abandoned could undo a"
                            + " later one; a node needs Linux on x86-64 or AArch64, and the installation's lib/native or"
                            + " java.io.tmpdir on a file system without noexec: " + Epoll.unavailabilityCause(),
                    Epoll.unavailabilityCause());
        }
        int descriptorCount = DescriptorLimits.readProcessLimits().totalCount();
        if (descriptorCount < DescriptorLimits.MIN_TOTAL_COUNT) {
            throw new ConfigException("the file descriptor limit is " + descriptorCount + ", but a node needs "
                    + DescriptorLimits.MIN_TOTAL_COUNT + "; raise it with `ulimit -n` or systemd's LimitNOFILE");
        }
    }
}
