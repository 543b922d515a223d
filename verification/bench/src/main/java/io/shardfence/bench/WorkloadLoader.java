package io.shardfence.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.deser.std.FromStringDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a workload over the one that it extends, and applies overrides. Bad input is an IllegalArgumentException. */
final class WorkloadLoader {
    static final String BUILT_IN_NAMES =
            "archive, baseline, beyond-memory, demo, dense, dense-400, dense-local, growth, large-map, peer, small";

    private static final String DEFAULTS = "defaults";
    private static final int MAX_EXTENDS_DEPTH = 8;
    private static final ObjectMapper YAML = YAMLMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(
                    DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES,
                    DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .addModule(new SimpleModule().addDeserializer(Duration.class, new DurationDeserializer()))
            .build();

    private final String source;
    private final ObjectNode root;
    private final ObjectNode phaseOverrides = YAML.createObjectNode();

    /** Reads the built-in workload named {@code source}, or else the file at that path. */
    WorkloadLoader(String source) {
        this.source = source;
        root = readTree(source, 0);
    }

    /** Sets a dotted path, such as {@code cluster.servers}, to a YAML value. */
    void setValue(String path, String value) {
        int separator = path.lastIndexOf('.');
        ObjectNode parent = separator < 0
                ? root
                : root.withObject("/" + path.substring(0, separator).replace('.', '/'));
        parent.set(path.substring(separator + 1), parseYaml(value));
    }

    /** Sets {@code field} in every phase, whatever the phase itself says, unless {@code value} is null. */
    void overridePhases(String field, @Nullable Object value) {
        if (value != null) {
            phaseOverrides.set(field, YAML.valueToTree(value));
        }
    }

    void selectPhases(List<String> names) {
        List<JsonNode> selected = names.stream()
                .map(name -> root.path("phases")
                        .valueStream()
                        .filter(phase -> phase.path("name").asText().equals(name))
                        .findFirst()
                        .orElseThrow(() -> new IllegalArgumentException("workload " + source + " has no phase " + name
                                + "; its phases are " + root.path("phases").findValuesAsText("name"))))
                .toList();
        root.putArray("phases").addAll(selected);
    }

    /** Replaces the phases by one for each fault, each a copy of the first phase with the most stops. */
    void replaceFaults(List<String> faults) {
        JsonNode template = root.path("phases")
                .valueStream()
                .max(Comparator.comparingInt(phase -> phase.path("stops").asInt()))
                .orElseGet(YAML::createObjectNode);
        ArrayNode phases = root.putArray("phases");
        faults.forEach(fault ->
                phases.add(asObject(template).deepCopy().put("name", fault).put("fault", fault)));
    }

    Workload createWorkload() {
        ObjectNode resolved = root.deepCopy();
        ObjectNode phaseDefaults = asObject(resolved.remove("phase_defaults"));
        ArrayNode phases = resolved.putArray("phases");
        for (JsonNode phase : root.path("phases")) {
            phases.add(mergeTrees(mergeTrees(phaseDefaults.deepCopy(), asObject(phase)), phaseOverrides));
        }
        try {
            return YAML.treeToValue(resolved, Workload.class);
        } catch (JsonProcessingException e) {
            String reason = e.getCause() instanceof IllegalArgumentException cause
                    ? cause.getMessage()
                    : e.getOriginalMessage();
            throw new IllegalArgumentException("workload " + source + " is invalid: " + reason, e);
        }
    }

    private static ObjectNode readTree(String source, int depth) {
        if (depth > MAX_EXTENDS_DEPTH) {
            throw new IllegalArgumentException(
                    "workload " + source + " is extended more than " + MAX_EXTENDS_DEPTH + " levels deep");
        }
        ObjectNode tree;
        try (InputStream input = openSource(source)) {
            tree = asObject(YAML.readTree(input));
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "workload " + source + " is neither built in (" + BUILT_IN_NAMES + ") nor a readable YAML file: "
                            + e.getMessage(),
                    e);
        }
        JsonNode parent = tree.remove("extends");
        return source.equals(DEFAULTS)
                ? tree
                : mergeTrees(readTree(parent == null ? DEFAULTS : parent.asText(), depth + 1), tree);
    }

    private static InputStream openSource(String source) throws IOException {
        InputStream builtIn = WorkloadLoader.class.getResourceAsStream("/workloads/" + source + ".yaml");
        return builtIn != null ? builtIn : Files.newInputStream(Path.of(source));
    }

    /** Merges mappings recursively into {@code base}. Lists and scalars are replaced. */
    private static ObjectNode mergeTrees(ObjectNode base, ObjectNode update) {
        update.forEachEntry((name, value) -> base.set(
                name,
                base.get(name) instanceof ObjectNode child && value instanceof ObjectNode childUpdate
                        ? mergeTrees(child, childUpdate)
                        : value));
        return base;
    }

    private static JsonNode parseYaml(String text) {
        try {
            return YAML.readTree(text);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("'" + text + "' is not a YAML value: " + e.getOriginalMessage(), e);
        }
    }

    private static ObjectNode asObject(JsonNode node) {
        if (node instanceof ObjectNode object) {
            return object;
        }
        throw new IllegalArgumentException("expected a YAML mapping in the workload, but found: " + node);
    }

    private static final class DurationDeserializer extends FromStringDeserializer<Duration> {
        private static final long serialVersionUID = 1;

        DurationDeserializer() {
            super(Duration.class);
        }

        @Override
        protected Duration _deserialize(String text, DeserializationContext context) {
            try {
                return Duration.parse("PT" + text);
            } catch (DateTimeParseException e) {
                throw new IllegalArgumentException(
                        "duration '" + text + "' needs the unit s, m or h, as in 0.5s or 5m", e);
            }
        }
    }
}
