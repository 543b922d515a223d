package io.shardfence.cli;

import io.shardfence.server.http.CommandRunner;
import java.io.PrintWriter;
import java.util.List;

/** Gives a node's HTTP routes the commands. It is a service, because the package that runs nodes must not depend on this one. */
public final class NodeCommandRunner implements CommandRunner {
    @Override
    public int runCommand(List<String> arguments, PrintWriter out, PrintWriter err) {
        return Main.runCommand(arguments, out, err);
    }
}
