package io.shardfence.fakes;

import io.shardfence.protocol.env.SavedRows;
import io.shardfence.protocol.wire.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** {@link SavedRows} on a {@link FakeDisk}. A nearly full disk takes no file. */
public final class FakeSavedRows implements SavedRows {
    private final FakeDisk disk;
    private final FakeProcess process;
    private final Map<String, List<Row>> unfinishedFiles = new TreeMap<>();

    public FakeSavedRows(FakeDisk disk, FakeProcess process) {
        this.disk = disk;
        this.process = process;
    }

    @Override
    public void appendRows(String name, List<Row> rows, Runnable onWritten) {
        unfinishedFiles.computeIfAbsent(name, unused -> new ArrayList<>()).addAll(rows);
        disk.scheduleTableOperation(process, onWritten);
    }

    @Override
    public void appendIrreplaceableRows(String name, List<Row> rows, Runnable onWritten) {
        appendRows(name, rows, onWritten);
    }

    @Override
    public void finishFile(String name, Consumer<Boolean> onResult) {
        List<Row> rows = unfinishedFiles.remove(name);
        disk.scheduleTableOperation(process, () -> {
            if (rows != null && !disk.isNearlyFull()) {
                disk.getSavedRows().put(name, rows);
            }
            onResult.accept(disk.getSavedRows().containsKey(name));
        });
    }

    @Override
    public void abortFile(String name) {
        unfinishedFiles.remove(name);
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(disk.getSavedRows().keySet());
    }

    @Override
    public List<String> listRowArchives() {
        return disk.getSavedRows().isEmpty() ? List.of() : List.of("saved-rows");
    }
}
