package io.shardfence.storage.rocks;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** What Linux has counted for this process so far, for benchmarks. */
record ProcessCounters(double seconds, double cpuSeconds, long writtenBytes) {
    static ProcessCounters read() {
        return new ProcessCounters(
                System.nanoTime() / 1e9,
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3,
                readField("io", "write_bytes:"));
    }

    static long getResidentMib() {
        return readField("status", "VmRSS:") >> 10;
    }

    static long getPeakResidentMib() {
        return readField("status", "VmHWM:") >> 10;
    }

    static int countOpenFiles() {
        return new File("/proc/self/fd").list().length;
    }

    /** Returns what has been counted since this sample. */
    ProcessCounters computeIncrease() {
        ProcessCounters now = read();
        return new ProcessCounters(now.seconds - seconds, now.cpuSeconds - cpuSeconds, now.writtenBytes - writtenBytes);
    }

    @Override
    public String toString() {
        return "%.2f s, %.2f CPU-s, %d MiB written".formatted(seconds, cpuSeconds, writtenBytes >> 20);
    }

    private static long readField(String file, String name) {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self", file))) {
            String line = lines.filter(candidate -> candidate.startsWith(name))
                    .findAny()
                    .orElseThrow();
            return Long.parseLong(line.replaceAll("\\D", ""));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
