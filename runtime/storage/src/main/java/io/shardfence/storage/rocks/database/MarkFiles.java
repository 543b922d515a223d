package io.shardfence.storage.rocks.database;

import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.env.KeyRange;
import io.shardfence.protocol.env.VersionMarks;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;

/** The {@link VersionMarks} of each range, in a file of its own. A mark is the highest number of a table file. See runtime/storage/README.md. */
public final class MarkFiles {
    private static final HexFormat HEX = HexFormat.of();

    private final Path directory;
    private final Map<KeyRange, VersionMarks> marksByRange = new ConcurrentHashMap<>();
    private final Set<KeyRange> unsavedRanges = ConcurrentHashMap.newKeySet();

    MarkFiles(Path directory) {
        this.directory = directory;
    }

    /** Runs on the writer thread, before any write. A crash may have freed the numbers above {@code highestNumber} for new files. */
    public void loadMarks(long highestNumber) throws IOException {
        for (File file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
            try {
                updateMarks(loadFile(file.toPath()), marks -> marks.limitMarks(0, highestNumber));
            } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
                LoggerFactory.getLogger(MarkFiles.class)
                        .warn(
                                "deleting the damaged file {}, so the next backup reads all rows of its shard: {}",
                                file,
                                e.toString());
                Files.delete(file.toPath());
            }
        }
        saveChanges();
    }

    /** Runs on the writer thread. Returns whether it has changed a mark, which {@link #saveChanges} makes durable. */
    public boolean updateMarks(KeyRange range, UnaryOperator<VersionMarks> change) {
        VersionMarks previous = marksByRange.getOrDefault(range, VersionMarks.EMPTY);
        VersionMarks marks = change.apply(previous);
        marksByRange.put(range, marks);
        boolean isChanged = !marks.getMarksByVersion().equals(previous.getMarksByVersion());
        if (isChanged) {
            unsavedRanges.add(range);
        }
        return isChanged;
    }

    /** Any thread may call it. */
    public synchronized void saveChanges() throws IOException {
        for (KeyRange range : List.copyOf(unsavedRanges)) {
            unsavedRanges.remove(range);
            try {
                DurableFiles.replaceFile(
                        directory.resolve(HEX.formatHex(range.start())),
                        encodeMarks(range, Objects.requireNonNull(marksByRange.get(range))));
            } catch (UncheckedIOException e) {
                unsavedRanges.add(range);
                throw e.getCause();
            }
        }
    }

    /** Closing the store discards a queued {@link #saveChanges}. A lost mark only makes the next backup read more files. */
    public void saveChangesAtClose() {
        try {
            saveChanges();
        } catch (IOException e) {
            LoggerFactory.getLogger(MarkFiles.class)
                    .warn("cannot save the marks in {}, so the next backup reads more table files", directory, e);
        }
    }

    /** Any thread may call it. Returns 0 unless a marked range encloses {@code range}. */
    public long findMark(KeyRange range, int minVersion) {
        return marksByRange.entrySet().stream()
                .filter(entry -> entry.getKey().encloses(range))
                .mapToLong(entry -> entry.getValue().findMark(minVersion))
                .findAny()
                .orElse(0);
    }

    private KeyRange loadFile(Path path) throws IOException {
        String text = Files.readString(path, StandardCharsets.ISO_8859_1);
        List<String> lines = text.lines().toList();
        KeyRange range = new KeyRange(HEX.parseHex(path.toFile().getName()), HEX.parseHex(lines.get(0)));
        TreeMap<Integer, Long> marksByVersion = new TreeMap<>();
        for (String line : lines.subList(1, lines.size() - 1)) {
            String[] fields = line.split(" ", 2);
            marksByVersion.put(Integer.parseInt(fields[0]), Long.parseLong(fields[1]));
        }
        VersionMarks marks = new VersionMarks(marksByVersion);
        if (!text.equals(encodeMarks(range, marks))) {
            throw new IllegalArgumentException("the checksum of " + path + " is wrong");
        }
        marksByRange.putIfAbsent(range, marks);
        return range;
    }

    private static String encodeMarks(KeyRange range, VersionMarks marks) {
        String text = marks.getMarksByVersion().entrySet().stream()
                .map(entry -> entry.getKey() + " " + entry.getValue() + "\n")
                .collect(Collectors.joining("", HEX.formatHex(range.end()) + "\n", ""));
        CRC32C checksum = new CRC32C();
        checksum.update(range.start());
        checksum.update(text.getBytes(StandardCharsets.ISO_8859_1));
        return text + checksum.getValue() + "\n";
    }
}
