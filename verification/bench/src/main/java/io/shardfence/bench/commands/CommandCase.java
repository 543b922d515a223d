package io.shardfence.bench.commands;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.shardfence.api.data.RangeQuery;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.data.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One operation on the rows of a tag, through both clients. It leaves those rows as they were, so that it can be repeated.
 *
 * @param respRounds the commands of each round trip
 * @param respCheck tests the last reply
 * @param javaCall completes with whether the result was right. It is null if the Java client has no such operation.
 */
record CommandCase(
        String name,
        Function<String, List<List<List<String>>>> respRounds,
        Predicate<@Nullable Object> respCheck,
        @Nullable BiFunction<ShardfenceClient, String, CompletableFuture<Boolean>> javaCall) {
    static final int TAG_ROW_COUNT = 1_000;
    static final String SMALL_VALUE = createValue(100);
    static final String LARGE_VALUE = createValue(100_000);

    static List<CommandCase> listCases() {
        List<CommandCase> cases = new ArrayList<>();
        addValueCases(cases, "100 B", "small", SMALL_VALUE);
        addValueCases(cases, "100 kB", "large", LARGE_VALUE);
        cases.add(createCase(
                "INCR",
                tag -> List.of("INCR", tag + "count"),
                Objects::nonNull,
                (client, tag) -> client.increment(encode(tag + "count"), 1).thenApply(sum -> sum > 0)));
        List.of(2, 100).forEach(count -> addBatchCases(cases, count));
        List.of(10, TAG_ROW_COUNT).forEach(count -> addRangeCases(cases, count));
        cases.add(createCase(
                "SCAN of a tag, 1000 keys",
                tag -> List.of("SCAN", "0", "MATCH", tag + "row*", "COUNT", "2000"),
                reply -> reply instanceof List<?> page && hasSize(page.get(1), TAG_ROW_COUNT),
                null));
        cases.add(createCase(
                "DBSIZE",
                tag -> List.of("DBSIZE"),
                reply -> !"0".equals(reply),
                (client, tag) -> client.estimateRowCount().thenApply(count -> count > 0)));
        cases.add(createCase(
                "INFO", tag -> List.of("INFO"), reply -> String.valueOf(reply).contains("db0:"), null));
        return cases;
    }

    static String getRowKey(String tag, int index) {
        return tag + "row" + (TAG_ROW_COUNT + index);
    }

    static byte[] encode(String text) {
        return text.getBytes(ISO_8859_1);
    }

    private static void addValueCases(List<CommandCase> cases, String size, String key, String value) {
        byte[] bytes = encode(value);
        Predicate<Optional<byte[]>> isValue = found -> Arrays.equals(found.orElse(null), bytes);
        cases.add(createCase(
                "GET, " + size,
                tag -> List.of("GET", tag + key),
                value::equals,
                (client, tag) -> client.get(encode(tag + key)).thenApply(isValue::test)));
        cases.add(createCase(
                "STRLEN, " + size, tag -> List.of("STRLEN", tag + key), String.valueOf(value.length())::equals, null));
        cases.add(createCase(
                "TYPE, " + size,
                tag -> List.of("TYPE", tag + key),
                "string"::equals,
                (client, tag) -> client.exists(encode(tag + key))));
        cases.add(createCase(
                "SET, " + size,
                tag -> List.of("SET", tag + key, value),
                "OK"::equals,
                (client, tag) -> client.set(encode(tag + key), bytes).thenApply(unused -> true)));
        cases.add(createCase(
                "SET IFEQ, " + size,
                tag -> List.of("SET", tag + key, value, "IFEQ", value),
                "OK"::equals,
                (client, tag) -> client.setIfEqual(encode(tag + key), bytes, bytes)));
        cases.add(createCase(
                "SET GET, " + size,
                tag -> List.of("SET", tag + key, value, "GET"),
                value::equals,
                (client, tag) -> client.getAndSet(encode(tag + key), bytes).thenApply(isValue::test)));
        cases.add(new CommandCase(
                "SETNX and GETDEL, " + size,
                tag -> List.of(List.of(List.of("SETNX", tag + "new", value)), List.of(List.of("GETDEL", tag + "new"))),
                value::equals,
                (client, tag) -> client.setIfAbsent(encode(tag + "new"), bytes)
                        .thenCompose(unused -> client.getAndDelete(encode(tag + "new")))
                        .thenApply(isValue::test)));
        cases.add(new CommandCase(
                "SETNX and DELIFEQ, " + size,
                tag -> List.of(
                        List.of(List.of("SETNX", tag + "new", value)), List.of(List.of("DELIFEQ", tag + "new", value))),
                "1"::equals,
                (client, tag) -> client.setIfAbsent(encode(tag + "new"), bytes)
                        .thenCompose(unused -> client.deleteIfEqual(encode(tag + "new"), bytes))));
        cases.add(new CommandCase(
                "WATCH and EXEC, " + size,
                tag -> List.of(
                        List.of(List.of("WATCH", tag + key)),
                        List.of(List.of("MULTI"), List.of("SET", tag + key, value), List.of("EXEC"))),
                List.of("OK")::equals,
                (client, tag) ->
                        client.watch(encode(tag + key)).thenCompose(watch -> client.setIfUnchanged(watch, bytes))));
    }

    private static void addBatchCases(List<CommandCase> cases, int count) {
        Function<String, Stream<String>> keys =
                tag -> IntStream.range(0, count).mapToObj(index -> getRowKey(tag, index));
        cases.add(createCase(
                "MSET, " + count + " keys",
                tag -> Stream.concat(Stream.of("MSET"), keys.apply(tag).flatMap(key -> Stream.of(key, SMALL_VALUE)))
                        .toList(),
                "OK"::equals,
                (client, tag) -> {
                    WriteBatch batch = new WriteBatch();
                    keys.apply(tag).forEach(key -> batch.set(encode(key), encode(SMALL_VALUE)));
                    return client.write(batch);
                }));
        cases.add(createCase(
                "MGET, " + count + " keys",
                tag -> Stream.concat(Stream.of("MGET"), keys.apply(tag)).toList(),
                Collections.nCopies(count, SMALL_VALUE)::equals,
                (client, tag) -> client.getAll(
                                keys.apply(tag).map(CommandCase::encode).toList())
                        .thenApply(values ->
                                values.stream().filter(Optional::isPresent).count() == count)));
    }

    private static void addRangeCases(List<CommandCase> cases, int count) {
        for (boolean isReversed : List.of(false, true)) {
            cases.add(createCase(
                    "RANGE" + (isReversed ? " REV, " : ", ") + count + " rows",
                    tag -> Stream.concat(
                                    Stream.of(
                                            "RANGE",
                                            tag + "row",
                                            tag + "rox",
                                            "WITHVALUES",
                                            "LIMIT",
                                            String.valueOf(count)),
                                    isReversed ? Stream.of("REV") : Stream.empty())
                            .toList(),
                    reply -> hasSize(reply, 2 * count),
                    (client, tag) -> {
                        RangeQuery query = RangeQuery.between(encode(tag + "row"), encode(tag + "rox"))
                                .withValues()
                                .limit(count);
                        return client.readRange(isReversed ? query.reversed() : query)
                                .thenApply(rows -> rows.size() == count);
                    }));
        }
    }

    private static CommandCase createCase(
            String name,
            Function<String, List<String>> command,
            Predicate<@Nullable Object> respCheck,
            @Nullable BiFunction<ShardfenceClient, String, CompletableFuture<Boolean>> javaCall) {
        return new CommandCase(name, tag -> List.of(List.of(command.apply(tag))), respCheck, javaCall);
    }

    private static boolean hasSize(@Nullable Object reply, int size) {
        return reply instanceof List<?> elements && elements.size() == size;
    }

    private static String createValue(int length) {
        byte[] bytes = new byte[length / 2];
        new SplittableRandom(length).nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
