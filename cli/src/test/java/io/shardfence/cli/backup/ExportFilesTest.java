package io.shardfence.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import io.shardfence.api.backup.KeyListFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The keys file and the output file of an export. */
class ExportFilesTest {
    @TempDir
    private Path directory;

    private Path output;

    @BeforeEach
    void selectOutput() {
        output = directory.resolve("rows.jsonl");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b ", " b", "b\t", "b\u00A0", "\"b\"", "'b'", "b,", "\"b\";", "\u201Cb\u201D"})
    void paddedKeyWhoseTrimmedKeyHasARowIsNamed(String line) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> exportKeys("a\n" + line, List.of("a", "b")))
                .withMessageContainingAll("<" + line + ">", "<b>");
        assertThat(output).doesNotExist();
    }

    @Test
    void paddedKeyWhoseTrimmedKeyWasDeletedIsNamed() {
        ListedKeys keys = new ListedKeys(List.of(ByteString.copyFromUtf8("b ")));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> RowOutput.replaceFile(
                        keys.limitSource(consumer -> consumer.acceptDelete(ByteString.copyFromUtf8("b"))), output))
                .withMessageContaining("<b >");
    }

    @Test
    void spacesAndQuotesMayBelongToAKey() throws Exception {
        exportKeys("b \n'c'\n'absent'", List.of("b", "b ", "c", "'c'"));

        assertThat(Files.readString(output)).hasLineCount(2).contains("\"b \"", "\"'c'\"");
    }

    @Test
    void byteOrderMarkOfASecondFileIsNoPartOfAKey() throws Exception {
        exportKeys("\uFEFFa\r\n\uFEFFb\r\n", List.of("a", "b"));

        assertThat(Files.readString(output)).hasLineCount(2);
    }

    @Test
    void replacedOutputKeepsItsMode() throws Exception {
        Files.setPosixFilePermissions(Files.createFile(output), PosixFilePermissions.fromString("rw-r--r--"));

        exportKeys("a", List.of("a"));

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(output)))
                .isEqualTo("rw-r--r--");
    }

    @Test
    void danglingSymbolicLinkIsNotReplaced() throws IOException {
        Files.createSymbolicLink(output, directory.resolve("unmounted/rows.jsonl"));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> exportKeys("a", List.of("a")))
                .withMessageContaining("which does not exist");
        assertThat(output).isSymbolicLink();
    }

    private void exportKeys(String keysText, List<String> storedKeys) throws IOException, InterruptedException {
        ListedKeys keys = new ListedKeys(KeyListFile.readKeys(Files.writeString(directory.resolve("keys"), keysText)));
        RowOutput.replaceFile(
                keys.limitSource(consumer -> {
                    for (String key : storedKeys) {
                        if (keys.createSelection().containsKey(ByteString.copyFromUtf8(key))) {
                            consumer.acceptRow(ByteString.copyFromUtf8(key), ByteString.EMPTY);
                        }
                    }
                }),
                output);
    }
}
