package io.shardfence.peers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** One run's temporary directory and server processes. They are removed at close, or else when this JVM exits. */
final class Workspace implements AutoCloseable {
    static final String HOST = "127.0.0.1";

    private final Path installDirectory;
    private final Path directory;
    private final List<ProcessHandle> servers = new CopyOnWriteArrayList<>();

    Workspace(Path installDirectory) throws IOException {
        this.installDirectory = Files.createDirectories(installDirectory).toAbsolutePath();
        directory = Files.createTempDirectory(this.installDirectory, "run-");
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    Path getInstallDirectory(String name) {
        return installDirectory.resolve(name);
    }

    Path createDirectory(String name) throws IOException {
        return Files.createDirectories(directory.resolve(name));
    }

    /** Installs a conda-forge package unless an earlier run has, and returns the directory of its programs. */
    Path installPackage(String name, String version) throws IOException {
        Path prefix = getInstallDirectory(name + "-" + version);
        if (!Files.exists(prefix.resolve("bin"))) {
            runProgram("micromamba", "create", "-y", "-q", "-p", prefix, "-c", "conda-forge", name + "=" + version);
        }
        return prefix.resolve("bin");
    }

    /** Starts a server in {@code serverDirectory}, where its output goes to server.log. */
    void startServer(Path serverDirectory, List<?> command) throws IOException {
        addServer(new ProcessBuilder(command.stream().map(Object::toString).toList())
                .directory(serverDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(serverDirectory.resolve("server.log").toFile())
                .start()
                .toHandle());
    }

    void addServer(ProcessHandle server) {
        servers.add(server);
    }

    double readCpuSeconds() {
        return servers.stream()
                .mapToDouble(
                        server -> server.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
                .sum();
    }

    /** Returns the bytes that the servers have caused to be written to storage. */
    long readWrittenBytes() throws IOException {
        long byteCount = 0;
        for (ProcessHandle server : servers) {
            byteCount += Files.readAllLines(Path.of("/proc", Long.toString(server.pid()), "io")).stream()
                    .filter(line -> line.startsWith("write_bytes:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        }
        return byteCount;
    }

    static String runProgram(Object... command) throws IOException {
        List<String> words = Stream.of(command).map(Object::toString).toList();
        Process process = new ProcessBuilder(words)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", words) + " failed: " + output);
        }
        return output;
    }

    @Override
    public synchronized void close() {
        List<ProcessHandle> processes = servers.stream()
                .flatMap(server -> Stream.concat(server.descendants(), Stream.of(server)))
                .toList();
        servers.clear();
        processes.forEach(ProcessHandle::destroyForcibly);
        // A process that is not a child stays a zombie until its parent reaps it, but has no command by then.
        Polling.waitUntil(
                "the servers' exit",
                () -> processes.stream()
                        .noneMatch(process -> process.info().command().isPresent()));
        try {
            if (Files.exists(directory)) {
                PathUtils.deleteDirectory(directory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
