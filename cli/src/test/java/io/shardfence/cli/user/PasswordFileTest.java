package io.shardfence.cli.user;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.Cli;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class PasswordFileTest {
    private static final Path MANUAL = Path.of(System.getProperty("shardfence.checkout"), "docs/operating/security.md");

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(1).setReplicaCount(1)));

    private Path passwordFile;

    @BeforeEach
    void enableCredentials() throws IOException {
        passwordFile =
                cluster.restartWithCredentials().getCredentials().directory().resolve(Credentials.USER_PASSWORD);
    }

    @Test
    void onlyAdminKeepsAValidPasswordThroughTheManualsCommandsAndEveryOutcome(@TempDir Path directory)
            throws Exception {
        runManualCommands(Cli.writeExecutable(directory));
        assertThat(Files.getPosixFilePermissions(passwordFile)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        String firstPassword = Files.readString(passwordFile);
        String file = passwordFile.toString();

        cluster.runCli("user", "rotate", "nobody", "--password-file", file).expectExitCode(3);
        assertThat(passwordFile).hasContent(firstPassword);

        String output = cluster.runCli("user", "rotate", "ada", "--grace", "0", "--password-file", file)
                .expectExitCode(0)
                .toString();
        String secondPassword = Files.readString(passwordFile);
        assertThat(secondPassword).isNotEqualTo(firstPassword);
        assertThat(output).doesNotContain(secondPassword.strip());
        assertThat(cluster.runJson(0, "user", "list").findValuesAsText("name"))
                .contains("ada")
                .doesNotContain("operator.token");
        assertThat(listPendingFiles()).isEmpty();

        cluster.killNode("coordinator-1");
        String errors = cluster.runCli("user", "rotate", "ada", "--timeout", "1s", "--password-file", file)
                .expectExitCode(75)
                .err();
        assertThat(passwordFile).hasContent(secondPassword);
        assertThat(listPendingFiles())
                .singleElement()
                .satisfies(
                        path -> assertThat(errors).contains(path.getFileName().toString()));
    }

    private void runManualCommands(Path launcher) throws IOException, InterruptedException {
        List<String> lines = Files.readAllLines(MANUAL).stream()
                .dropWhile(line -> !line.matches("shardfence user add \\S+ --role admin.*"))
                .takeWhile(line -> !line.equals("```"))
                .toList();
        assertThat(lines).isNotEmpty();
        ProcessBuilder builder = new ProcessBuilder(
                        "bash",
                        "-ec",
                        "shardfence() { \"$0\" \"$@\"; }\n" + String.join("\n", lines),
                        launcher.toString())
                .directory(cluster.getDirectory().toFile())
                .redirectErrorStream(true);
        builder.environment()
                .put(
                        "SHARDFENCE_CLUSTER",
                        cluster.getLocalCluster().getClusterFilePath().toString());
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    private List<Path> listPendingFiles() throws IOException {
        try (Stream<Path> paths = Files.list(passwordFile.getParent())) {
            return paths.filter(path -> path.toString().endsWith(".pending")).toList();
        }
    }
}
