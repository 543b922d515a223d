package io.shardfence.cli.hold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.cli.fixture.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ProcessTreeTest {
    @TempDir
    private Path directory;

    @Test
    void interruptKillsAnOrphanThatIgnoresSigterm() throws Exception {
        ProcessBuilder builder = createScript(
                "(bash -c 'trap \"\" TERM; echo $$ > pid.new; mv pid.new pid; exec tail -f /dev/null' &); tail -f /dev/null");
        FutureTask<Integer> task = new FutureTask<>(() -> ProcessTree.runCommand(builder, notice -> {}));
        Thread thread = new Thread(task);
        thread.start();
        TestCluster.waitUntil("the tool runs", () -> Files.exists(directory.resolve("pid")));
        ProcessHandle tool = findProcess();

        thread.interrupt();

        assertThatThrownBy(task::get).hasCauseInstanceOf(InterruptedException.class);
        assertThat(tool.isAlive()).isFalse();
    }

    /** As after a signal to the process group, the script's exit precedes the interrupt. */
    @Test
    void interruptEndsAToolInAnotherSessionThatHasJustLostItsParent() throws Exception {
        ProcessBuilder builder =
                createScript("setsid bash -c 'echo $$ > pid.new; mv pid.new pid; exec tail -f /dev/null' & wait");
        FutureTask<Integer> task =
                new FutureTask<>(() -> ProcessTree.runCommand(builder, notice -> {}, Duration.ofDays(1)));
        Thread thread = new Thread(task);
        thread.start();
        TestCluster.waitUntil("the tool runs", () -> Files.exists(directory.resolve("pid")));
        ProcessHandle tool = findProcess();
        try {
            ProcessHandle script = tool.parent().orElseThrow();
            script.destroy();
            TestCluster.waitUntil("the script has exited", () -> !script.isAlive());

            thread.interrupt();

            assertThatThrownBy(task::get).hasCauseInstanceOf(InterruptedException.class);
            assertThat(tool.isAlive()).isFalse();
        } finally {
            tool.destroyForcibly();
        }
    }

    @Test
    void commandEndsWithItsLastBackgroundProcess() throws Exception {
        ProcessBuilder builder = createScript("(until [ -e notice ]; do sleep 0.05; done; touch snapshot) & exit 7");

        int exitCode = ProcessTree.runCommand(builder, this::writeNotice);

        assertThat(exitCode).isEqualTo(7);
        assertThat(directory.resolve("snapshot")).exists();
    }

    @Test
    void daemonIsNeitherAwaitedNorEnded() throws Exception {
        ProcessBuilder builder = createScript("setsid tail -f /dev/null & echo $! > pid");

        assertThat(ProcessTree.runCommand(builder, notice -> {})).isZero();

        assertThat(findProcess().destroy()).isTrue();
    }

    private ProcessBuilder createScript(String script) {
        return new ProcessBuilder("bash", "-c", script)
                .directory(directory.toFile())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    }

    private ProcessHandle findProcess() throws IOException {
        return ProcessHandle.of(Long.parseLong(
                        Files.readString(directory.resolve("pid")).strip()))
                .orElseThrow();
    }

    private void writeNotice(String notice) {
        try {
            Files.writeString(directory.resolve("notice"), notice);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
