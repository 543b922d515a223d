package io.shardfence.config;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
    private static final String TEXT = """
            version: 1
            cluster_id: archive
            chunks: 100
            nodes:
              - {name: c, id: 1, role: coordinator, host: '::1', peer_port: 10, http_port: 11, data_directory: data/c}
              - name: s
                id: 2
                role: server
                host: db-1.example
                listen_host: 0.0.0.0
                zone: no
                peer_port: 20
                http_port: 21
                resp_port: 22
                data_directory: "/srv/it's: {a, b} #é"
            shards:
              - {id: 0, replicas: [s]}
              - {id: 1, replicas: [s], weight: 0.25}
            """;

    @TempDir
    private Path directory;

    @Test
    void parsesAFileAgainOnlyIfItsContentsHaveChanged() throws IOException {
        ClusterFile file = loadClusterFile(TEXT);
        assertThat(file.readCurrentFile()).isSameAs(file);

        Files.writeString(file.path(), TEXT.replace("chunks: 100", "chunks: 200"));

        assertThat(file.readCurrentFile().chunkCount()).isEqualTo(200);
    }

    @Test
    void loadsValuesAndDefaults() throws IOException {
        ClusterFile file = loadClusterFile(TEXT);
        assertThat(file.getNode("s"))
                .isEqualTo(new NodeEntry(
                        2,
                        "s",
                        NodeEntry.Role.SERVER,
                        "db-1.example",
                        "0.0.0.0",
                        20,
                        21,
                        22,
                        "no",
                        "/srv/it's: {a, b} #é"));
        assertThat(file.getNode("c").formatAddress(11)).isEqualTo("[::1]:11");
        assertThat(file.getDataDirectory(file.getNode("c"))).isEqualTo(directory.resolve("data/c"));
        assertThat(file.getCredentials()).isNull();
        assertThat(file.toSpec().getMaxConcurrentMoves()).isEqualTo(250);
        assertThat(file.toSpec().getTopology().getShards(1).getInitialChunks().getStart())
                .isEqualTo(80);
        assertThat(file.toSpec().getTopology().getShards(1).getTargetReplicasList())
                .containsExactly(2);
    }

    @Test
    void savedFileLoadsAsTheSameValue() throws IOException {
        ClusterFile file = loadClusterFile(TEXT);
        assertThat(ClusterFile.load(file.save().path())).isEqualTo(file);
        ClusterFile replaced = file.withoutNode("s")
                .withNode(new NodeEntry(9, "t", NodeEntry.Role.SERVER, "h", "h", 1, 2, 3, "", "t"));
        assertThat(ClusterFile.load(replaced.save().path())).isEqualTo(replaced);
        ClusterFile leaving = replaced.withLeavingNode("t").withLeavingNode("t");
        assertThat(ClusterFile.load(leaving.save().path()).leavingNames()).containsExactly("t");
        assertThat(leaving.withoutNode("t").leavingNames()).isEmpty();
    }

    @Test
    void droppedServerPassesItsInitialReplicasOn() throws IOException {
        ClusterFile file = loadClusterFile(TEXT)
                .withNode(new NodeEntry(9, "t", NodeEntry.Role.SERVER, "h", "h", 1, 2, 3, "", "t"))
                .withNode(new NodeEntry(10, "u", NodeEntry.Role.SERVER, "i", "i", 1, 2, 3, "", "u"));

        assertThat(file.withoutNode("s").shards())
                .containsExactly(new InitialShard(List.of("t"), 1), new InitialShard(List.of("u"), 0.25));
    }

    @Test
    void nodeMayTakeTheAddressOfALeavingNodeOnly() throws IOException {
        ClusterFile file = loadClusterFile(TEXT);
        NodeEntry successor = new NodeEntry(
                9,
                "t",
                NodeEntry.Role.SERVER,
                "db-1.example",
                "0.0.0.0",
                20,
                21,
                22,
                "",
                file.getNode("s").dataDirectory());

        ClusterFile replaced = ClusterFile.load(
                file.withLeavingNode("s").withNode(successor).save().path());

        assertThat(replaced.nodes()).extracting(NodeEntry::name).containsExactly("c", "t");
        assertThat(replaced.shards()).allMatch(shard -> shard.replicas().equals(List.of("t")));
        assertThatThrownBy(() -> file.withNode(successor)).hasMessageContaining("is already used by s");
    }

    @Test
    void storageMemoryHasADefaultAndAMinimumAndSurvivesSaving() throws IOException {
        ClusterFile file = loadClusterFile(TEXT.replace("data/c", "data/c, storage_memory_mib: 4096"));
        assertThat(ClusterFile.load(file.save().path()).nodes())
                .extracting(NodeEntry::storageMemoryMib)
                .containsExactly(4096, NodeEntry.AUTOMATIC_STORAGE_MEMORY_MIB);
        assertThatThrownBy(() -> loadClusterFile(TEXT.replace("data/c", "data/c, storage_memory_mib: 15")))
                .hasMessageContaining("storage_memory_mib must be an integer from 16 to");
    }

    @Test
    void moveLimitIsTheSharedOne() throws IOException {
        String prefix = TEXT + "max_concurrent_moves: ";
        assertThat(loadClusterFile(prefix + Limits.MAX_CONCURRENT_MOVES).maxConcurrentMoves())
                .isEqualTo(Limits.MAX_CONCURRENT_MOVES);
        assertThatThrownBy(() -> loadClusterFile(prefix + (Limits.MAX_CONCURRENT_MOVES + 1)))
                .hasMessageContaining("from 1 to " + Limits.MAX_CONCURRENT_MOVES);
    }

    @Test
    void acceptsByteOrderMarksAndWindowsLineEnds() throws IOException {
        ClusterFile expected = loadClusterFile(TEXT);
        assertThat(loadClusterFile("\uFEFF" + TEXT.replace("\n", "\r\n"))).isEqualTo(expected);
        assertThat(loadClusterFile(TEXT.getBytes(UTF_16))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            version: 1      | version: 2          | line 1: the file has version 2
            chunks: 100     | chunk: 100          | line 3: unknown key 'chunk'
            chunks: 100     | chunks: 1,000       | line 3: chunks must be an integer from 1 to 67108864, but is '1,000'
            chunks: 100     | version: 1          | line 3: key 'version' appears twice
            chunks: 100     | chunks: [[[[[[[[[[1]]]]]]]]]] | line 3: values are nested more than
            chunks: 100     | chunks: *alias      | line 3: YAML aliases are not supported
            id: 2           | id: 1               | line 6: id 1 of s is already used by c
            name: s         | name: c             | line 6: two nodes are named c
            name: s         | name: ../s          | line 6: name must be 1 to 64 letters
            role: server    | role: shard         | line 8: role must be one of [coordinator, server]
            db-1.example    | db-1.example:20     | line 6: host must be a host name or an IP address without a port
            http_port: 21   | http_port: 20       | line 6: address db-1.example:20 of s is already used
            resp_port: 22   | # none              | line 6: an element of nodes lacks the key resp_port
            zone: no        | zone: a: b          | line 11: invalid YAML
            replicas: [s]}  | replicas: [c]}      | line 17: replica 'c' is not the name of a server
            replicas: [s]}  | replicas: [s, s]}   | line 17: replicas lists 's' twice
            weight: 0.25    | weight: -1          | line 18: weight must be from 0
            {id: 1,         | {id: 2,             | line 18: shard ids must count up from 0
            """)
    void errorNamesTheLineAndTheCause(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> loadClusterFile(TEXT.replace(original, replacement)))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("cluster.yaml: " + expectedMessage);
    }

    @Test
    void syntaxErrorNamesANoBreakSpace() {
        assertThatThrownBy(() -> loadClusterFile(TEXT.replace("version: ", "version:\u00a0")))
                .hasMessageContaining("line 1 has a no-break space");
    }

    @Test
    void refusesMissingEmptyOversizedAndMultiDocumentFiles() {
        assertThatThrownBy(() -> ClusterFile.load(directory.resolve("absent"))).hasMessageContaining("does not exist");
        assertThatThrownBy(() -> ClusterFile.load(directory)).hasMessageContaining("is a directory");
        assertThatThrownBy(() -> loadClusterFile("")).hasMessageContaining("the file is empty");
        assertThatThrownBy(() -> loadClusterFile(new byte[9 << 20])).hasMessageContaining("larger than the limit");
        assertThatThrownBy(() -> loadClusterFile(TEXT + "---\n" + TEXT)).hasMessageContaining("one YAML document");
    }

    @Test
    void mutatedFileLoadsOrGivesAConfigException() throws IOException {
        Random random = new Random(1);
        byte[] syntax = "{}[]:,-#&*!|>'\"%@?\\\n\t 0".getBytes(UTF_8);
        int refusedCount = 0;
        for (int run = 0; run < 3_000; run++) {
            byte[] bytes = TEXT.getBytes(UTF_8);
            for (int mutation = random.nextInt(3); mutation >= 0; mutation--) {
                bytes[random.nextInt(bytes.length)] =
                        random.nextInt(4) == 0 ? (byte) random.nextInt() : syntax[random.nextInt(syntax.length)];
            }
            try {
                assertThat(loadClusterFile(bytes).toSpec().getTopology().getShardsCount())
                        .isPositive();
            } catch (ConfigException e) {
                assertThat(e).hasMessageContaining("cluster.yaml: ");
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(1_000, 2_999);
    }

    private ClusterFile loadClusterFile(String text) throws IOException {
        return loadClusterFile(text.getBytes(UTF_8));
    }

    private ClusterFile loadClusterFile(byte[] bytes) throws IOException {
        return ClusterFile.load(Files.write(directory.resolve("cluster.yaml"), bytes));
    }
}
