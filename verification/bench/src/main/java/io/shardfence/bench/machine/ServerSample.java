package io.shardfence.bench.machine;

/**
 * One server's resource counters at one time. A process's counters are 0 while it is down and restart from 0. Servers
 * that share a machine each get an equal part of the machine's, the device's and the link's counters.
 *
 * @param processWriteBytes the bytes that the process caused to be written to storage
 * @param deviceWriteBytes the bytes written to the data directory's block device; 0 if it has none
 * @param diskUseBytes the size of the files in the data directory
 */
public record ServerSample(
        long processCpuMs,
        long machineCpuMs,
        long processWriteBytes,
        long deviceWriteBytes,
        long linkReceivedBytes,
        long residentBytes,
        long diskUseBytes,
        long diskFreeBytes) {}
