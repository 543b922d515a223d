package io.shardfence.bench;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Measures the memory of running JVMs. */
final class ProcessMemory {
    private ProcessMemory() {}

    static long readMaxResidentMib(Stream<String> pids) {
        return pids.flatMap(pid -> OperatingSystem.readLines(Path.of("/proc", pid, "status")).stream())
                .filter(line -> line.startsWith("VmRSS:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
                .max()
                .orElse(0);
    }

    /** Returns the first process's heap after a full collection, or nothing if this Java runtime has no jcmd. */
    static Optional<Long> measureLiveHeapMib(Stream<String> pids) {
        Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
        return pids.filter(pid -> Files.isExecutable(jcmd))
                .limit(1)
                .flatMap(pid -> OperatingSystem.runProgram(jcmd.toString(), pid, "GC.class_histogram")
                        .lines())
                .filter(line -> line.startsWith("Total"))
                .map(line -> Long.parseLong(line.substring(line.lastIndexOf(' ') + 1)) >> 20)
                .findFirst();
    }
}
