package io.shardfence.bench;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads this machine's files and runs its programs. A failure is a {@link BenchException}. */
final class OperatingSystem {
    private OperatingSystem() {}

    static List<String> readLines(Path path) {
        try {
            return Files.readAllLines(path, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new BenchException("cannot read " + path + ": " + e, e);
        }
    }

    static String runProgram(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new BenchException(String.join(" ", command) + " failed: " + output);
            }
            return output;
        } catch (IOException e) {
            throw new BenchException("cannot run " + command[0] + ": " + e, e);
        }
    }
}
