package io.shardfence.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.cli.fixture.Cli;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocaleTest {
    @ParameterizedTest
    @CsvSource({
        "LANG, C",
        "LC_ALL, POSIX",
        "LANG, xx_XX.UTF-8",
        "LC_ALL, xx_XX.UTF-8",
        "LC_CTYPE, UTF-8",
        "LC_TIME, xx_XX.UTF-8"
    })
    void launcherGivesTheJvmUtf8InPlaceOfAscii(String variable, String locale, @TempDir Path javaHome)
            throws Exception {
        Path java = Files.createDirectories(javaHome.resolve("bin")).resolve("java");
        Files.writeString(
                java,
                "#!/bin/sh\nexec '" + System.getProperty("java.home")
                        + "/bin/java' -XshowSettings:properties -version\n");
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
        ProcessBuilder builder =
                new ProcessBuilder("bash", "src/main/dist/bin/shardfence", "abort").redirectErrorStream(true);
        builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
        builder.environment().put("JAVA_HOME", javaHome.toString());
        builder.environment().put("LANG", "C.UTF-8");
        builder.environment().put(variable, locale);

        assertThat(builder.start().getInputStream()).asString(UTF_8).contains("sun.jnu.encoding = UTF-8");
    }

    @Test
    void argumentWithUndecodedBytesIsInvalid() {
        assertThat(Cli.runCommand("abort", "gr\uFFFD\uFFFDe").expectExitCode(2).err())
                .contains("U+FFFD");
    }
}
