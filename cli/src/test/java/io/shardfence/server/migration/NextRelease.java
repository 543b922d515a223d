package io.shardfence.server.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.Cli;
import io.shardfence.protocol.env.VersionRange;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;

/**
 * Builds a release that differs from this one as docs/internals/contributing.md prescribes: it supports one more cluster version, with which
 * a SET of a key with {@link #GATED_PREFIX} stores only its first byte. Replicas that disagreed on that version would diverge.
 */
final class NextRelease {
    static final int OLD_VERSION = VersionRange.SUPPORTED.max();
    static final int NEW_VERSION = OLD_VERSION + 1;
    static final String GATED_PREFIX = "truncated:";

    private static final Path CHECKOUT = Path.of(System.getProperty("shardfence.checkout"));

    private NextRelease() {}

    /** Compiles the changed classes into {@code directory}, and returns a launcher that prefers them. */
    static Path buildLauncher(Path directory) throws IOException {
        Path classDirectory = Files.createDirectories(directory.resolve("classes"));
        String classPath = System.getProperty("java.class.path");
        List<String> arguments =
                new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", classDirectory.toString()));
        arguments.add(editSource(
                directory,
                "core/protocol",
                "protocol/env/VersionRange",
                "SUPPORTED = .*;",
                "SUPPORTED = new VersionRange(%d, %d);".formatted(OLD_VERSION, NEW_VERSION)));
        arguments.add(editSource(
                directory,
                "runtime/storage",
                "storage/directory/DirectoryFormat",
                "(VERSION_\\d+\\(\"\\d+\"\\));",
                "$1, VERSION_%1$d(\"%1$d\");".formatted(NEW_VERSION)));
        arguments.add(editSource(
                directory,
                "core/shard",
                "shard/state/WriteActions",
                " applyWrite\\(Operation (\\w+)[^{]*\\{",
                """
                $0
                if (state.getClusterVersion() >= %d
                        && $1.getKind() == OperationKind.OPERATION_KIND_SET
                        && $1.getKey().toStringUtf8().startsWith("%s")) {
                    var value = $1.getValue().substring(0, 1);
                    int checksum = io.shardfence.protocol.RowChecksums.computeChecksum($1.getKey(), value);
                    $1 = $1.toBuilder().setValue(value).setChecksum(checksum).build();
                }
                """.formatted(NEW_VERSION, GATED_PREFIX)));
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments.toArray(String[]::new));
        assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
        return Cli.writeExecutable(directory, classDirectory + File.pathSeparator + classPath);
    }

    /** Writes a copy of a source file in which the first match of {@code regex} is replaced, and returns its path. */
    private static String editSource(Path directory, String module, String className, String regex, String replacement)
            throws IOException {
        Path source = CHECKOUT.resolve(module + "/src/main/java/io/shardfence/" + className + ".java");
        Matcher matcher = Pattern.compile(regex).matcher(Files.readString(source));
        assertThat(matcher.find()).as("%s has a match of %s", source, regex).isTrue();
        return Files.writeString(directory.resolve(source.getFileName()), matcher.replaceFirst(replacement))
                .toString();
    }
}
