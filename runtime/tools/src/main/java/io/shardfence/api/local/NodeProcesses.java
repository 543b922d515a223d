package io.shardfence.api.local;

import io.shardfence.config.NodeEntry;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Starts and finds the processes of one cluster file. A process is identified by its command line and not by a pid
 * file, so a pid that the system has reused is never mistaken for a node.
 */
final class NodeProcesses {
    private static final String MAIN_CLASS = "io.shardfence.cli.Main";
    /** Set by the launcher, and passed on so that it does not delete a build that nodes still run from. */
    private static final String HOME_PROPERTY = "shardfence.home";
    /** Set by the launcher: a class data sharing archive, which shortens the start of a node. */
    private static final String ARCHIVE_PROPERTY = "shardfence.archive";

    private final Path clusterFile;

    NodeProcesses(Path clusterFile) {
        this.clusterFile = clusterFile;
    }

    /** Starts the node in its own session, so that it outlives the caller and the caller's terminal. */
    Process launchNode(NodeEntry node, boolean bootstrap, Path logFile) throws IOException {
        List<String> command = new ArrayList<>(List.of("setsid", System.getProperty("java.home") + "/bin/java"));
        command.addAll(getJvmOptions(node.role()));
        command.addAll(List.of(
                MAIN_CLASS, node.role().toString(), "--node", node.name(), "--cluster", clusterFile.toString()));
        if (bootstrap && node.role() == NodeEntry.Role.COORDINATOR) {
            command.add("--bootstrap");
        }
        Path logDirectory = Files.createDirectories(Objects.requireNonNull(logFile.getParent()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(logDirectory.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        // As an argument the class path could exceed the 4 KiB of a command line that ProcessHandle reads.
        builder.environment().put("CLASSPATH", getAbsoluteClassPath());
        // glibc's default of 8 arenas a core inflates the resident memory of RocksDB and of the JIT compiler.
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        return builder.start();
    }

    /** Returns the running nodes by name, including any that the cluster file no longer lists. */
    Map<String, ProcessHandle> findProcesses() {
        Map<String, ProcessHandle> processes = new LinkedHashMap<>();
        ProcessHandle.allProcesses().forEach(process -> {
            String name = getNodeName(process);
            if (name != null) {
                processes.putIfAbsent(name, process);
            }
        });
        return processes;
    }

    /** Unlike {@link ProcessHandle#isAlive}, this is false for a zombie, whose command line is empty. */
    boolean isRunning(ProcessHandle process) {
        return getNodeName(process) != null;
    }

    private @Nullable String getNodeName(ProcessHandle process) {
        List<String> arguments = List.of(process.info().arguments().orElse(new String[0]));
        int index = arguments.indexOf(MAIN_CLASS);
        if (index < 0 || arguments.size() < index + 6) {
            return null;
        }
        boolean isNode = List.of("coordinator", "server").contains(arguments.get(index + 1))
                && arguments.get(index + 2).equals("--node")
                && arguments.subList(index + 4, index + 6).equals(List.of("--cluster", clusterFile.toString()));
        return isNode ? arguments.get(index + 3) : null;
    }

    private static List<String> readJvmOptions(String resourceName) throws IOException {
        try (InputStream input = Objects.requireNonNull(NodeProcesses.class.getResourceAsStream(resourceName))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        }
    }

    private static List<String> getJvmOptions(NodeEntry.Role role) throws IOException {
        List<String> options = new ArrayList<>(readJvmOptions("node-jvm.options"));
        if (role == NodeEntry.Role.COORDINATOR) {
            options.addAll(readJvmOptions("coordinator-jvm.options"));
        }
        if (System.getProperty(HOME_PROPERTY) != null) {
            options.add("-D" + HOME_PROPERTY + "=" + System.getProperty(HOME_PROPERTY));
            options.add("-Djava.library.path=" + System.getProperty("java.library.path"));
        }
        if (System.getProperty(ARCHIVE_PROPERTY) != null) {
            options.add("-XX:SharedArchiveFile=" + System.getProperty(ARCHIVE_PROPERTY));
        }
        Arrays.stream(System.getenv().getOrDefault("SHARDFENCE_NODE_OPTS", "").split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(options::add);
        return options;
    }

    private static String getAbsoluteClassPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
