package io.shardfence.backup.repository;

import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.protocol.wire.BlobReference;
import io.shardfence.protocol.wire.PartSummary;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Proves that the files of some layers exist, for one process that has thousands of parts to check. One listing covers all parts whose
 * indexes begin with the same two digits. A part that the listing does not prove complete gets the two requests of {@link FileCheck}.
 */
public final class ListingCheck {
    private static final Pattern SHARED_PREFIX = Pattern.compile("(.*/(?:shard|part)-\\d\\d)\\d*/.*");

    private ListingCheck() {}

    /** Throws an {@link io.shardfence.api.admin.AdminException} that names a missing or truncated file. */
    public static void checkLayers(Repository repository, List<BlobReference> layers)
            throws IOException, InterruptedException {
        for (BlobReference layer : layers) {
            List<PartSummary> unprovedParts = new ArrayList<>();
            Map<String, List<PartSummary>> partsByPrefix = new TreeMap<>();
            for (PartSummary part : FileCheck.listParts(repository, List.of(layer))) {
                Matcher name = SHARED_PREFIX.matcher(part.getPart().getFile());
                if (part.getFileListHash() != 0 && name.matches()) {
                    partsByPrefix
                            .computeIfAbsent(name.group(1), unused -> new ArrayList<>())
                            .add(part);
                } else {
                    unprovedParts.add(part);
                }
            }
            ParallelTasks.runTasks(
                            List.copyOf(partsByPrefix.entrySet()),
                            group -> listUnprovedParts(repository, group.getKey(), group.getValue()))
                    .forEach(unprovedParts::addAll);
            FileCheck.checkParts(repository, unprovedParts);
        }
    }

    /** Returns the summand of one file in {@code PartSummary.file_list_hash}. */
    static long hashFile(String name, long size) {
        return FileBuffer.computeHash((name + " " + size).getBytes(StandardCharsets.UTF_8));
    }

    private static List<PartSummary> listUnprovedParts(Repository repository, String prefix, List<PartSummary> parts)
            throws IOException {
        if (parts.size() == 1) {
            return parts;
        }
        NavigableMap<String, Long> sizes = repository.store.listAvailableFilesWithPrefix(prefix);
        return parts.stream()
                .filter(part -> hashListedFiles(sizes, part.getPart()) != part.getFileListHash())
                .toList();
    }

    /** The data files of an interrupted upload also change the result. */
    private static long hashListedFiles(NavigableMap<String, Long> sizes, BlobReference part) {
        String dataPrefix = FileCheck.getDirectory(part) + Repository.DATA_FILE_PREFIX;
        return hashFile(part.getFile(), sizes.getOrDefault(part.getFile(), -1L))
                + sizes.subMap(dataPrefix, dataPrefix + Character.MAX_VALUE).entrySet().stream()
                        .mapToLong(file -> hashFile(file.getKey(), file.getValue()))
                        .sum();
    }
}
