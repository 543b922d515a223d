package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobMarkersTest {
    @TempDir
    Path directory;

    /** A prune writes a marker before it frees any space. */
    @Test
    void markerInADirectoryNeedsNoDataBlock() throws IOException {
        try (Repository repository = Repository.openOrCreate(ModelBackups.createAccess(directory), "cluster")) {
            String marker = JobMarkers.writeMarker(repository);

            assertThat(directory.resolve("jobs").resolve(marker)).isEmptyFile();
            assertThat(JobMarkers.hasMarker(repository, marker)).isTrue();
            JobMarkers.deleteMarker(repository, marker);
            assertThat(JobMarkers.hasMarker(repository, marker)).isFalse();
        }
    }
}
