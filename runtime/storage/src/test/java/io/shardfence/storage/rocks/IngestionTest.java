package io.shardfence.storage.rocks;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.storage.StorageException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class IngestionTest {
    @Test
    void everyReaderGetsTheFirstFailure() {
        Iterator<String> messages = List.of("checksum mismatch", "no such file").iterator();
        Ingestion ingestion = new Ingestion(1, Path.of("1.sst"), unused -> {
            throw new StorageException(messages.next());
        });

        assertThatThrownBy(ingestion::loadRange).hasMessage("checksum mismatch");
        assertThatThrownBy(ingestion::loadRange).hasMessage("checksum mismatch");
    }
}
