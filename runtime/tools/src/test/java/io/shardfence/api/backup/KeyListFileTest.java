package io.shardfence.api.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyListFileTest {
    @TempDir
    Path directory;

    @Test
    void readsFilesAsEditorsSaveThem() throws IOException {
        for (byte[] contents : List.of(
                "a b\ncafé\n".getBytes(UTF_8),
                "a b\r\n\r\ncafé".getBytes(UTF_8),
                "\uFEFFa b\rcafé\r".getBytes(UTF_8),
                "\uFEFFa b\r\ncafé\r\n".getBytes(UTF_16LE))) {
            assertThat(readKeys(contents)).containsExactly("a b", "café");
        }
    }

    @Test
    void namesWhatIsWrongWithAFile() {
        assertThatThrownBy(() -> readKeys("café\n".getBytes(ISO_8859_1))).hasMessageContaining("not valid UTF-8");
        assertThatThrownBy(() -> readKeys("key\n".getBytes(UTF_16LE))).hasMessageContaining("NUL character");
        assertThatThrownBy(() -> readKeys(("key\n" + "k".repeat(1025)).getBytes(UTF_8)))
                .hasMessageContaining("line 2: the key has 1025 bytes");
        assertThatThrownBy(() -> readKeys("k\n".repeat(1_000_001).getBytes(UTF_8)))
                .hasMessageContaining("more than 1000000 keys");
        assertThatThrownBy(() -> KeyListFile.readKeys(directory)).hasMessageContaining("is a directory");
    }

    @Test
    void millionKeysFitUpToTheSizeLimit() throws IOException {
        Path path = directory.resolve("keys");
        Files.write(path, Collections.nCopies(1_000_000, "k".repeat(133)));
        Files.writeString(path, "\n".repeat((int) ((128 << 20) - Files.size(path))), StandardOpenOption.APPEND);
        assertThat(KeyListFile.readKeys(path).size()).isEqualTo(1_000_000);

        Files.writeString(path, "\n", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> KeyListFile.readKeys(path)).hasMessageContaining("more than 128 MiB");
    }

    private List<String> readKeys(byte[] contents) throws IOException {
        return KeyListFile.readKeys(Files.write(directory.resolve("keys"), contents)).stream()
                .map(ByteString::toStringUtf8)
                .toList();
    }
}
