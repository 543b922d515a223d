package io.shardfence.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.Ports;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/start.md in one shell, and expects the lines of output that the page shows. */
@Timeout(600)
class TutorialTest {
    private static final Path PAGE = Path.of(System.getProperty("shardfence.checkout"), "docs/start.md");
    private static final int DOCUMENTED_BASE_PORT = 7400;
    private static final int PORT_COUNT = 15;
    private static final Pattern DOCUMENTED_PORT = Pattern.compile("(?<=-p |--base-port )\\d+");
    private static final String SEPARATOR = "@@ end of command @@";

    @TempDir
    Path homeDirectory;

    private record Step(String command, List<String> expectedLines) {}

    @Test
    void commandsSucceedAndPrintTheDocumentedOutput() throws Exception {
        List<Step> steps = readSteps(Ports.findFreeRange(PORT_COUNT));
        assertThat(steps.get(steps.size() - 1).command()).startsWith("shardfence local down");

        String[] outputs = runCommands(steps).split(SEPARATOR, -1);

        for (int index = 0; index < steps.size(); index++) {
            Step step = steps.get(index);
            for (String expectedLine : step.expectedLines()) {
                assertThat(outputs[index]).as(step.command()).containsPattern(compileLine(expectedLine));
            }
        }
    }

    private static List<Step> readSteps(int basePort) throws IOException {
        List<Step> steps = new ArrayList<>();
        boolean isInBlock = false;
        for (String line : Files.readAllLines(PAGE)) {
            if (line.startsWith("```")) {
                isInBlock = !isInBlock;
            } else if (isInBlock && line.startsWith("$ ")) {
                String command = DOCUMENTED_PORT
                        .matcher(line.substring(2))
                        .replaceAll(port -> "" + (Integer.parseInt(port.group()) - DOCUMENTED_BASE_PORT + basePort));
                steps.add(new Step(command, new ArrayList<>()));
            } else if (isInBlock) {
                steps.get(steps.size() - 1).expectedLines().add(line);
            }
        }
        return steps;
    }

    /** Returns the output of all commands, and fails at the first whose exit code is not 0. */
    private String runCommands(List<Step> steps) throws Exception {
        String script = steps.stream()
                .map(step -> step.command() + "\necho '" + SEPARATOR + "'\n")
                .collect(Collectors.joining("", "set -euo pipefail\n", ""));
        Path binDirectory = Cli.writeExecutable(homeDirectory.resolve("bin")).getParent();
        Path outputFile = homeDirectory.resolve("output.log");
        ProcessBuilder shell = new ProcessBuilder("bash", "-c", script)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile());
        shell.environment().put("HOME", homeDirectory.toString());
        shell.environment().put("PATH", binDirectory + ":" + Tools.DIRECTORY + ":" + System.getenv("PATH"));
        Process process = shell.start();
        try {
            assertThat(process.waitFor()).as("%s", Files.readString(outputFile)).isZero();
            return Files.readString(outputFile);
        } finally {
            process.destroyForcibly();
            Cli.runCommand("local", "down", "--dir", homeDirectory + "/shardfence-tutorial/cluster");
        }
    }

    private static Pattern compileLine(String expectedLine) {
        return Pattern.compile(
                Stream.of(expectedLine.split("\\.\\.\\.", -1))
                        .map(Pattern::quote)
                        .collect(Collectors.joining(".*", "^", "$")),
                Pattern.MULTILINE);
    }
}
