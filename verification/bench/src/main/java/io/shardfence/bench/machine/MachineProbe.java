package io.shardfence.bench.machine;

import com.sun.nio.file.ExtendedOpenOption;
import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Samples the servers that run on this machine. They must share one disk. */
public final class MachineProbe implements SampleSource {
    private static final Duration PID_TIMEOUT = Duration.ofMillis(300);
    private static final int WRITE_BYTES = 1 << 20;
    private static final int WRITE_ALIGNMENT_BYTES = 4_096;
    private static final int MAX_WRITE_COUNT = 512;
    private static final Duration MAX_WRITE_TIME = Duration.ofSeconds(2);

    private record ProcessCounters(long cpuMs, long writeBytes, long residentBytes) {
        static final ProcessCounters DOWN = new ProcessCounters(0, 0, 0);
    }

    private final ClusterFile file;
    private final AdminClient admin;
    private final List<NodeEntry> servers;
    private final Path parentDirectory;
    private final Map<String, ProcessHandle> processes = new HashMap<>();

    public MachineProbe(ClusterFile file, AdminClient admin, List<NodeEntry> servers) {
        this.file = file;
        this.admin = admin.withTimeout(PID_TIMEOUT);
        this.servers = servers;
        parentDirectory = file.getDataDirectory(servers.get(0)).resolve("..").normalize();
    }

    @Override
    public synchronized Map<String, ServerSample> readSamples() {
        try {
            long machineCpuMs = LinuxCounters.readMachineCpuMs();
            long deviceWriteBytes = LinuxCounters.readDeviceWriteBytes(parentDirectory);
            long linkReceivedBytes = LinuxCounters.readLinkReceivedBytes();
            long diskFreeBytes = Files.getFileStore(parentDirectory).getUsableSpace();
            Map<String, ServerSample> samples = new TreeMap<>();
            for (NodeEntry server : servers) {
                ProcessCounters process =
                        findProcess(server).map(MachineProbe::readProcess).orElse(ProcessCounters.DOWN);
                samples.put(
                        server.name(),
                        new ServerSample(
                                process.cpuMs(),
                                machineCpuMs / servers.size(),
                                process.writeBytes(),
                                deviceWriteBytes / servers.size(),
                                linkReceivedBytes / servers.size(),
                                process.residentBytes(),
                                LinuxCounters.measureDirectoryBytes(file.getDataDirectory(server)),
                                diskFreeBytes / servers.size()));
            }
            return samples;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot sample the servers in " + parentDirectory + ": " + e, e);
        }
    }

    /** Writes with O_DIRECT, because on a virtual machine a buffered write measures the hypervisor's page faults. */
    @Override
    public Limits measureLimits() {
        byte[] bytes = new byte[WRITE_BYTES];
        new SplittableRandom().nextBytes(bytes);
        ByteBuffer buffer = ByteBuffer.allocateDirect(WRITE_BYTES + WRITE_ALIGNMENT_BYTES)
                .alignedSlice(WRITE_ALIGNMENT_BYTES)
                .put(bytes)
                .flip();
        try (FileChannel channel = FileChannel.open(
                Files.createTempFile(Files.createDirectories(parentDirectory), "disk-rate-", ".tmp"),
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE,
                ExtendedOpenOption.DIRECT)) {
            long startNs = System.nanoTime();
            for (int count = 0;
                    count < MAX_WRITE_COUNT && System.nanoTime() - startNs < MAX_WRITE_TIME.toNanos();
                    count++) {
                channel.write(buffer.rewind());
            }
            channel.force(false);
            return new Limits(
                    channel.size() * 1e9 / (System.nanoTime() - startNs) / servers.size(), Double.POSITIVE_INFINITY);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot measure the disk of " + parentDirectory + ": " + e, e);
        }
    }

    private Optional<ProcessHandle> findProcess(NodeEntry server) {
        processes.values().removeIf(process -> !process.isAlive());
        try {
            return Optional.ofNullable(processes.computeIfAbsent(
                    server.name(),
                    unused -> ProcessHandle.of(admin.getNode(server).getPid()).orElse(null)));
        } catch (AdminException e) {
            return Optional.empty();
        }
    }

    private static ProcessCounters readProcess(ProcessHandle process) {
        try {
            return new ProcessCounters(
                    process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
                    LinuxCounters.readProcessField(process.pid(), "io", "write_bytes"),
                    LinuxCounters.readProcessField(process.pid(), "status", "VmRSS") << 10);
        } catch (IOException e) {
            if (process.isAlive()) {
                throw new UncheckedIOException("cannot read the counters of process " + process.pid() + ": " + e, e);
            }
            return ProcessCounters.DOWN;
        }
    }
}
