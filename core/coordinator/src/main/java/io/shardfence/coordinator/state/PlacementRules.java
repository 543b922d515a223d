package io.shardfence.coordinator.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.ChunkRange;
import io.shardfence.protocol.wire.CoordinatorCheckpoint;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.PlacementRule;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The disjoint chunk ranges that committed reshards have tied to sets of shards. */
public final class PlacementRules {

    private final TreeMap<Integer, Rule> rulesByStart = new TreeMap<>();
    private ChunkSpace space;

    /** Keeps the chunks from {@code start} (inclusive) to {@code end} (exclusive) on {@code shards}. */
    public record Rule(String id, int start, int end, List<Integer> shards) {
        public Rule {
            shards = shards instanceof ShardSet ? shards : ShardSet.copyOf(shards);
        }

        private ShardSet getShardSet() {
            return (ShardSet) shards;
        }
    }

    PlacementRules(ChunkSpace space, CoordinatorCheckpoint checkpoint) {
        this.space = space;
        for (PlacementRule rule : checkpoint.getRulesList()) {
            putRule(new Rule(
                    rule.getId(),
                    space.getChunk(rule.getStart()),
                    space.getChunk(rule.getEnd()) + 1,
                    shareSet(rule.getShardsList())));
        }
    }

    public Collection<Rule> getRules() {
        return Collections.unmodifiableCollection(rulesByStart.values());
    }

    /** Returns the rules that begin at or after {@code chunk}. */
    public Collection<Rule> getRulesFrom(int chunk) {
        return Collections.unmodifiableCollection(rulesByStart.tailMap(chunk).values());
    }

    public @Nullable Rule findRule(int chunk) {
        Map.Entry<Integer, Rule> entry = rulesByStart.floorEntry(chunk);
        return entry != null && chunk < entry.getValue().end() ? entry.getValue() : null;
    }

    /** Returns the first chunk after {@code chunk} at which a rule begins or ends, or the chunk count. */
    public int findNextBoundary(int chunk) {
        Rule rule = findRule(chunk);
        return rule != null
                ? rule.end()
                : Objects.requireNonNullElse(rulesByStart.higherKey(chunk), space.chunkCount());
    }

    public List<PlacementRule> describeRules() {
        return describeRules(rulesByStart.values().stream());
    }

    /** Describes the rules that restrict where a drain of {@code shard} puts chunks, each without that shard. */
    public List<PlacementRule> describeDrainRules(ChunkMap map, int shard) {
        return describeRules(rulesByStart.values().stream()
                .filter(rule -> map.ownsAnyChunk(shard, ChunkSpace.createRange(rule.start(), rule.end())))
                .map(rule -> replaceShards(rule, rule.getShardSet().omitShard(shard)))
                .filter(rule -> !rule.shards().isEmpty()));
    }

    /** Returns an encoded checkpoint that has only the rules. Their shards are encoded once, and not for every checkpoint. */
    ByteString encodeAsCheckpoint() {
        UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
        rulesByStart
                .values()
                .forEach(rule -> field.addLengthDelimited(describeRange(rule)
                        .build()
                        .toByteString()
                        .concat(rule.getShardSet().encodeAsRule())));
        return UnknownFieldSet.newBuilder()
                .addField(CoordinatorCheckpoint.RULES_FIELD_NUMBER, field.build())
                .build()
                .toByteString();
    }

    private List<PlacementRule> describeRules(Stream<Rule> rules) {
        return rules.map(rule -> describeRange(rule).addAllShards(rule.shards()).build())
                .toList();
    }

    private PlacementRule.Builder describeRange(Rule rule) {
        return PlacementRule.newBuilder()
                .setId(rule.id())
                .setStart(space.getFirstPosition(rule.start()))
                .setEnd(space.getLastPosition(rule.end() - 1));
    }

    /** Returns whether a rule extends beyond both ends of {@code chunks}. */
    boolean splitsRule(ChunkRange chunks) {
        Rule rule = findRule(chunks.getStart());
        return rule != null && rule.start() < chunks.getStart() && rule.end() > chunks.getEnd();
    }

    /** Older rules keep only their parts outside {@code chunks}. */
    void addRule(String id, ChunkRange chunks, List<Integer> shards) {
        for (Rule older : removeAll()) {
            putRule(new Rule(older.id(), older.start(), Math.min(older.end(), chunks.getStart()), older.shards()));
            putRule(new Rule(older.id(), Math.max(older.start(), chunks.getEnd()), older.end(), older.shards()));
        }
        putRule(new Rule(id, chunks.getStart(), chunks.getEnd(), shareSet(shards)));
    }

    Outcome removeRule(String id) {
        return rulesByStart.values().removeIf(rule -> rule.id().equals(id))
                ? Outcomes.createOk().build()
                : Outcomes.createNotFound("rule " + id + " does not exist");
    }

    void splitChunks() {
        space = new ChunkSpace(2 * space.chunkCount());
        removeAll().forEach(rule -> putRule(new Rule(rule.id(), 2 * rule.start(), 2 * rule.end(), rule.shards())));
    }

    void removeShard(int retired) {
        Map<ShardSet, ShardSet> remainders = new LinkedHashMap<>();
        for (Rule rule : removeAll()) {
            putRule(replaceShards(rule, remainders.computeIfAbsent(rule.getShardSet(), set -> set.omitShard(retired))));
        }
    }

    /** Rules with equal shards share one set, and so its memory and its encoding. */
    private ShardSet shareSet(List<Integer> shards) {
        ShardSet set = ShardSet.copyOf(shards);
        return rulesByStart.values().stream()
                .map(Rule::getShardSet)
                .filter(set::equals)
                .findFirst()
                .orElse(set);
    }

    private static Rule replaceShards(Rule rule, ShardSet shards) {
        return new Rule(rule.id(), rule.start(), rule.end(), shards);
    }

    private List<Rule> removeAll() {
        List<Rule> rules = List.copyOf(rulesByStart.values());
        rulesByStart.clear();
        return rules;
    }

    private void putRule(Rule rule) {
        if (rule.start() < rule.end() && !rule.shards().isEmpty()) {
            rulesByStart.put(rule.start(), rule);
        }
    }
}
