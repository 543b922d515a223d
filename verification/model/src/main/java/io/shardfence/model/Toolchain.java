package io.shardfence.model;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The external programs that turn Promela into a verifier. */
record Toolchain(Path spin, Path compiler) {
    static final String TOOLS_PROPERTY = "shardfence.tools";

    /** Searches the directory named by the system property {@value #TOOLS_PROPERTY}, then PATH. */
    static Toolchain findTools() {
        return findIn(System.getProperty(TOOLS_PROPERTY, "")
                + File.pathSeparator
                + Objects.requireNonNullElse(System.getenv("PATH"), ""));
    }

    static Toolchain findIn(String searchPath) {
        return new Toolchain(findProgram("spin", searchPath), findProgram("gcc", searchPath));
    }

    private static Path findProgram(String name, String searchPath) {
        return Stream.of(searchPath.split(File.pathSeparator))
                .filter(directory -> !directory.isEmpty())
                .map(directory -> Path.of(directory, name).toAbsolutePath())
                .filter(path -> Files.isRegularFile(path) && Files.isExecutable(path))
                .findFirst()
                .orElseThrow(() -> new ModelToolException("program '" + name + "' was not found on PATH or in the "
                        + TOOLS_PROPERTY + " directory; run scripts/install-tools"));
    }

    /** Compiles {@code source}, a file in {@code directory}, and returns the verifier executable. */
    Path compileVerifier(Path directory, String source, List<String> compilerOptions) {
        runChecked(directory, List.of(spin.toString(), "-a", source));
        // Every action reads and writes global state, so partial order reduction has nothing to remove.
        List<String> command = new ArrayList<>(List.of(compiler.toString(), "-w", "-DNOREDUCE", "-o", "pan", "pan.c"));
        command.addAll(compilerOptions);
        runChecked(directory, command);
        return directory.resolve("pan");
    }

    private static void runChecked(Path directory, List<String> command) {
        ProcessResult result = runProcess(new ProcessBuilder(command).directory(directory.toFile()));
        if (result.exitCode() != 0) {
            throw new ModelToolException(
                    String.join(" ", command) + " exited with code " + result.exitCode() + ":\n" + result.output());
        }
    }

    record ProcessResult(int exitCode, String output) {}

    /** Runs a process to its end. An interrupt kills it. */
    static ProcessResult runProcess(ProcessBuilder builder) {
        try {
            Path outputFile = Files.createTempFile(builder.directory().toPath(), "output", ".txt");
            Process process = builder.redirectErrorStream(true)
                    .redirectOutput(outputFile.toFile())
                    .start();
            try {
                return new ProcessResult(process.waitFor(), Files.readString(outputFile));
            } finally {
                process.destroyForcibly();
            }
        } catch (IOException e) {
            throw new ModelToolException("cannot run " + builder.command().get(0) + ": " + e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ModelToolException(
                    "interrupted while running " + builder.command().get(0), e);
        }
    }
}
