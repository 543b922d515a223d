package io.shardfence.cli.support;

import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** One node, or all nodes of a zone or a host. It is an exclusive argument group. */
public final class NodeSelection {
    @Parameters(paramLabel = "NAME", description = "The node.")
    private String name = "";

    @Option(names = "--zone", paramLabel = "ZONE", description = "All nodes of this zone together.")
    private String zone = "";

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "All nodes of this host together, as the cluster file names it.")
    private String host = "";

    public boolean isSingleNode() {
        if (name.isEmpty() && zone.isEmpty() && host.isEmpty()) {
            throw new IllegalArgumentException("the name of the node, zone or host must not be empty");
        }
        return !name.isEmpty();
    }

    public String getName() {
        return name;
    }

    public String getZone() {
        return zone;
    }

    public String getHost() {
        return host;
    }

    /** Returns the arguments that select the same nodes, quoted for a shell. */
    public String formatArguments() {
        return isSingleNode()
                ? Text.quoteForShell(name)
                : zone.isEmpty() ? "--host " + Text.quoteForShell(host) : "--zone " + Text.quoteForShell(zone);
    }
}
