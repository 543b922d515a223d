package io.shardfence.bench.machine;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Reads counters from /proc, /sys and the file system. See proc(5) for the fields. */
final class LinuxCounters {
    private static final int MS_PER_TICK = 10;
    private static final int SECTOR_BYTES = 512;
    private static final Pattern WHITESPACE = Pattern.compile("\\s+");

    private LinuxCounters() {}

    /** Returns the first number on the line of /proc/PID/FILE that begins with {@code name} and a colon. */
    static long readProcessField(long pid, String file, String name) throws IOException {
        return Files.readAllLines(Path.of("/proc", Long.toString(pid), file)).stream()
                .filter(line -> line.startsWith(name + ":"))
                .mapToLong(line -> parseField(line, 1))
                .sum();
    }

    /** Returns the time that all cores spent in user, nice, system, irq and softirq mode. */
    static long readMachineCpuMs() throws IOException {
        String line = Files.readAllLines(Path.of("/proc/stat")).get(0);
        return MS_PER_TICK
                * IntStream.of(1, 2, 3, 6, 7)
                        .mapToLong(index -> parseField(line, index))
                        .sum();
    }

    /** Returns 0 if {@code directory} is not on a block device. */
    static long readDeviceWriteBytes(Path directory) throws IOException {
        long device = (Long) Files.getAttribute(directory, "unix:dev");
        long major = (device >> 8) & 0xfff;
        long minor = (device & 0xff) | ((device >> 12) & 0xfff00);
        return Files.readAllLines(Path.of("/proc/diskstats")).stream()
                .filter(line -> parseField(line, 0) == major && parseField(line, 1) == minor)
                .mapToLong(line -> SECTOR_BYTES * parseField(line, 9))
                .sum();
    }

    /** Returns the maximum over the interfaces other than loopback, because tunnels and bonds count a byte twice. */
    static long readLinkReceivedBytes() throws IOException {
        List<String> lines = Files.readAllLines(Path.of("/proc/net/dev"));
        return lines.stream()
                .filter(line -> line.contains(":") && !line.strip().startsWith("lo:"))
                .mapToLong(line -> parseField(line.substring(line.indexOf(':') + 1), 0))
                .max()
                .orElse(0);
    }

    /** Counts a file with several hard links once, and skips files that are deleted during the walk. */
    static long measureDirectoryBytes(Path directory) throws IOException {
        Map<Object, Long> sizesByInode = new HashMap<>();
        Files.walkFileTree(directory, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                sizesByInode.put(attributes.fileKey(), attributes.size());
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException error) throws IOException {
                return error instanceof NoSuchFileException
                        ? FileVisitResult.CONTINUE
                        : super.visitFileFailed(file, error);
            }
        });
        return sizesByInode.values().stream().mapToLong(size -> size).sum();
    }

    private static long parseField(String line, int index) {
        return Long.parseLong(WHITESPACE.split(line.strip(), -1)[index]);
    }
}
