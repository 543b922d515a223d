package io.shardfence.cli;

import io.shardfence.cli.support.ExitCodes;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine;

/** The entry point of {@code shardfence}. */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) throws IOException {
        // picocli would load the date and SQL classes for converters that no command uses.
        System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
        System.setProperty("picocli.disable.closures", "true");
        Preloader.start(List.of(arguments));
        PrintWriter out = openWriter(FileDescriptor.out);
        PrintWriter err = openWriter(FileDescriptor.err);
        int exitCode = runCommand(List.of(arguments), out, err);
        if (exitCode == ExitCodes.OK && out.checkError() && !isOutputAPipe()) {
            err.println("error: the command succeeded, but its standard output could not be written");
            exitCode = ExitCodes.FAILED;
        }
        System.exit(exitCode);
    }

    /** Returns the exit code. */
    public static int runCommand(List<String> arguments, PrintWriter out, PrintWriter err) {
        // Inspecting a command's annotations takes milliseconds, so only help and completion inspect them all.
        Object subcommand = arguments.isEmpty() ? null : Subcommands.createCommand(arguments.get(0));
        CommandLine commandLine = subcommand == null
                ? Subcommands.createRoot()
                : new CommandLine(subcommand).setCommandName("shardfence " + arguments.get(0));
        int optionCount = arguments.contains("--") ? arguments.indexOf("--") : arguments.size();
        ErrorReporter reporter =
                new ErrorReporter(arguments.subList(0, optionCount).contains("--json"));
        Preloader preloader = new Preloader();
        int exitCode = commandLine
                .setOut(out)
                .setErr(err)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(120)
                .setUsageHelpLongOptionsMaxWidth(32)
                // A lambda would crash the JDK's class archiver; see Preloader.execute.
                .setExecutionStrategy(new CommandLine.IExecutionStrategy() {
                    @Override
                    public int execute(CommandLine.ParseResult parsed) {
                        requireDecodedArguments(arguments, commandLine);
                        requireExpandedPaths(parsed);
                        return preloader.execute(parsed);
                    }
                })
                .setParameterExceptionHandler(reporter)
                .setExecutionExceptionHandler(reporter)
                .execute(arguments
                        .subList(subcommand == null ? 0 : 1, arguments.size())
                        .toArray(new String[0]));
        out.flush();
        err.flush();
        return exitCode;
    }

    /** The JVM replaces each byte that it cannot decode, so that two keys or ids would become one. */
    private static void requireDecodedArguments(List<String> arguments, CommandLine commandLine) {
        for (String argument : arguments) {
            if (argument.indexOf('\uFFFD') >= 0) {
                throw new CommandLine.ParameterException(
                        commandLine,
                        "argument '" + argument + "' has U+FFFD, or bytes that are not valid in the locale's encoding "
                                + System.getProperty("native.encoding"));
            }
        }
    }

    /** A shell leaves the tilde in {@code --output=~/file}, which would create a directory with the name {@code ~}. */
    private static void requireExpandedPaths(CommandLine.ParseResult parsed) {
        for (CommandLine.ParseResult level = parsed; level != null; level = level.subcommand()) {
            for (CommandLine.Model.ArgSpec argument : level.matchedArgs()) {
                if (argument.type() == Path.class
                        && argument.<Object>getValue() instanceof Path path
                        && path.startsWith("~")) {
                    throw new CommandLine.ParameterException(
                            level.commandSpec().commandLine(),
                            "the shell has not expanded the ~ in '" + path + "'; write $HOME instead");
                }
            }
        }
    }

    /** The reader of a pipe, such as head, may exit once it has what it needs. */
    private static boolean isOutputAPipe() throws IOException {
        return Files.readSymbolicLink(Path.of("/proc/self/fd/1")).toString().startsWith("pipe:");
    }

    private static PrintWriter openWriter(FileDescriptor descriptor) {
        return new PrintWriter(new FileOutputStream(descriptor), true, StandardCharsets.UTF_8);
    }
}
