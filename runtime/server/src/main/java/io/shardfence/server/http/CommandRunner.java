package io.shardfence.server.http;

import java.io.PrintWriter;
import java.util.List;

/** Runs a command of the CLI on the calling thread. */
public interface CommandRunner {
    /** Returns the exit code. */
    int runCommand(List<String> arguments, PrintWriter out, PrintWriter err);
}
