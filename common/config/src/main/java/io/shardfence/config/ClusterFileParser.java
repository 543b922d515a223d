package io.shardfence.config;

import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;

/** Builds a {@link ClusterFile} from YAML events. */
final class ClusterFileParser {
    private static final List<String> FILE_KEYS = List.of(
            "version",
            "cluster_id",
            "credentials_directory",
            // Has no effect. Every file of version 0.2.0 has it.
            "log_store",
            "nodes",
            "leaving",
            "allowed_repositories",
            "chunks",
            "max_concurrent_moves",
            "stopped",
            "shards");
    private static final List<String> NODE_KEYS = List.of(
            "name",
            "id",
            "role",
            "host",
            "listen_host",
            "zone",
            "peer_port",
            "http_port",
            "resp_port",
            "data_directory",
            "storage_memory_mib");
    private static final List<String> SHARD_KEYS = List.of("id", "weight", "replicas");

    /** A server reads its file again for each repository task, and a file with thousands of shards is slow to parse. */
    private static volatile @Nullable ParsedFile lastParsed;

    private record ParsedFile(Path path, ByteBuffer contents, ClusterFile file) {}

    private ClusterFileParser() {}

    static ClusterFile parseFile(Path path) {
        try (InputStream input = Files.newInputStream(path)) {
            if (Files.isDirectory(path)) {
                throw new ConfigException("this is a directory; name the cluster.yaml in it");
            }
            if (Files.size(path) > ClusterFile.MAX_FILE_BYTES) {
                throw new ConfigException(
                        "the file is larger than the limit of " + ClusterFile.MAX_FILE_BYTES + " bytes");
            }
            byte[] contents = input.readNBytes(ClusterFile.MAX_FILE_BYTES + 1);
            ParsedFile parsed = lastParsed;
            if (parsed != null
                    && parsed.path().equals(path)
                    && parsed.contents().equals(ByteBuffer.wrap(contents))) {
                return parsed.file();
            }
            LoadSettings settings = LoadSettings.builder()
                    .setCodePointLimit(ClusterFile.MAX_FILE_BYTES)
                    .build();
            ClusterFile file = readFile(
                    path,
                    YamlValue.readDocument(new Parse(settings)
                            .parseInputStream(new ByteArrayInputStream(contents))
                            .iterator()));
            lastParsed = new ParsedFile(path, ByteBuffer.wrap(contents), file);
            return file;
        } catch (NoSuchFileException e) {
            throw new ConfigException("cluster file " + path + " does not exist", e);
        } catch (IOException e) {
            throw new ConfigException("cannot read cluster file " + path + ": " + e, e);
        } catch (MarkedYamlEngineException e) {
            String line = e.getProblemMark()
                    .map(mark -> "line " + (mark.getLine() + 1) + ": ")
                    .orElse("");
            throw new ConfigException(
                    path + ": " + line + "invalid YAML: " + e.getProblem() + describeNoBreakSpace(path), e);
        } catch (YamlEngineException e) {
            throw new ConfigException(path + ": not YAML text in UTF-8: " + e.getMessage(), e);
        } catch (YamlValue.LineException | IllegalArgumentException e) {
            throw new ConfigException(path + ": " + e.getMessage(), e);
        }
    }

    /** Text copied from a web page has this invisible character, and the parser then reports another line. */
    private static String describeNoBreakSpace(Path path) {
        try {
            List<String> lines = Files.isRegularFile(path) ? Files.readAllLines(path) : List.of();
            for (int index = 0; index < lines.size(); index++) {
                if (lines.get(index).contains("\u00a0")) {
                    return "; line " + (index + 1) + " has a no-break space (U+00A0), which is not white space in YAML";
                }
            }
        } catch (IOException e) {
            // The parser's message is reported without the hint.
        }
        return "";
    }

    private static ClusterFile readFile(Path path, YamlValue root) {
        YamlValue version = root.getField("version");
        if (version.getInt(1, Integer.MAX_VALUE) != ClusterFile.FORMAT_VERSION) {
            throw version.createError("the file has version " + version.getText() + ", but this release reads version "
                    + ClusterFile.FORMAT_VERSION);
        }
        root.checkKeys(FILE_KEYS);
        NodeIndex index = new NodeIndex();
        List<NodeEntry> nodes = readNodes(root.getField("nodes"), index);
        return new ClusterFile(
                path,
                root.getField("cluster_id").getText(),
                root.getField("chunks").getInt(1, Limits.MAX_CHUNK_COUNT),
                root.hasField("max_concurrent_moves")
                        ? root.getField("max_concurrent_moves").getInt(1, Limits.MAX_CONCURRENT_MOVES)
                        : Defaults.MAX_CONCURRENT_MOVES,
                root.hasField("stopped") && root.getField("stopped").getChoice(new Boolean[] {true, false}),
                root.hasField("credentials_directory")
                        ? root.getField("credentials_directory").getText()
                        : null,
                nodes,
                root.hasField("leaving") ? readNames(root.getField("leaving")) : List.of(),
                readShards(root.getField("shards"), index),
                root.hasField("allowed_repositories")
                        ? new AllowedRepositories(readNames(root.getField("allowed_repositories")))
                        : null);
    }

    private static List<NodeEntry> readNodes(YamlValue list, NodeIndex index) {
        List<NodeEntry> nodes = new ArrayList<>();
        for (YamlValue value : list.getElements()) {
            try {
                NodeEntry node = readNode(value);
                index.add(node);
                nodes.add(node);
            } catch (ConfigException e) {
                throw value.createError(String.valueOf(e.getMessage()));
            }
        }
        return nodes;
    }

    private static NodeEntry readNode(YamlValue value) {
        value.checkKeys(NODE_KEYS);
        NodeEntry.Role role = value.getField("role").getChoice(NodeEntry.Role.values());
        boolean hasRespPort = role == NodeEntry.Role.SERVER || value.hasField("resp_port");
        return new NodeEntry(
                value.getField("id").getInt(1, Integer.MAX_VALUE),
                value.getField("name").getText(),
                role,
                value.getField("host").getText(),
                value.getField(value.hasField("listen_host") ? "listen_host" : "host")
                        .getText(),
                value.getField("peer_port").getInt(1, NodeEntry.MAX_PORT),
                value.getField("http_port").getInt(1, NodeEntry.MAX_PORT),
                hasRespPort ? value.getField("resp_port").getInt(1, NodeEntry.MAX_PORT) : 0,
                value.hasField("zone") ? value.getField("zone").getText() : "",
                value.getField("data_directory").getText(),
                value.hasField("storage_memory_mib")
                        ? value.getField("storage_memory_mib")
                                .getInt(NodeEntry.MIN_STORAGE_MEMORY_MIB, NodeEntry.MAX_STORAGE_MEMORY_MIB)
                        : NodeEntry.AUTOMATIC_STORAGE_MEMORY_MIB);
    }

    private static List<InitialShard> readShards(YamlValue list, NodeIndex index) {
        List<InitialShard> shards = new ArrayList<>();
        for (YamlValue value : list.getElements()) {
            try {
                InitialShard shard = readShard(value, shards.size());
                index.checkReplicas(shard);
                shards.add(shard);
            } catch (ConfigException e) {
                throw value.createError(String.valueOf(e.getMessage()));
            }
        }
        return shards;
    }

    private static InitialShard readShard(YamlValue value, int expectedId) {
        value.checkKeys(SHARD_KEYS);
        int id = value.getField("id").getInt(0, Limits.MAX_SHARD_COUNT - 1);
        if (id != expectedId) {
            throw value.createError("shard ids must count up from 0, so id must be " + expectedId + ", but is " + id);
        }
        return new InitialShard(
                readNames(value.getField("replicas")),
                value.hasField("weight") ? value.getField("weight").getDouble() : 1);
    }

    private static List<String> readNames(YamlValue list) {
        List<String> names = new ArrayList<>();
        for (YamlValue name : list.getElements()) {
            names.add(name.getText());
        }
        return names;
    }
}
