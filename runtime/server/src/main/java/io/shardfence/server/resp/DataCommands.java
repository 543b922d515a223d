package io.shardfence.server.resp;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_DELETE;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_EXISTS;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_GET;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET_IF_ABSENT;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET_IF_PRESENT;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Counters;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Step;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Translates the commands that read and write given keys into steps, and the results of those into replies. */
final class DataCommands {
    static final String NOT_AN_INTEGER = "ERR value is not an integer or out of range";
    static final Reply CROSS_SLOT =
            Reply.createError("CROSSSLOT Keys in request don't hash to the same slot; give them one {tag}");

    private static final int UNLIMITED = Integer.MAX_VALUE;
    private static final Set<String> EXPIRY_OPTIONS = Set.of("EX", "PX", "EXAT", "PXAT");

    private DataCommands() {}

    /** Returns null if {@code name} is not such a command. Every key is checked first, so a refused command has no effect. */
    static @Nullable ParsedCommand parseCommand(String name, Request.Command command) {
        ParsedCommand parsed = switch (name) {
            case "GET" -> parseKey(command, OPERATION_KIND_GET, DataCommands::createValueReply);
            case "STRLEN" ->
                parseKey(
                        command,
                        OPERATION_KIND_GET,
                        result -> Reply.createInteger(result.value().size()));
            case "TYPE" ->
                parseKey(
                        command,
                        OPERATION_KIND_EXISTS,
                        result -> Reply.createStatus(isMatch(result) ? "string" : "none"));
            case "TTL", "PTTL" ->
                parseKey(command, OPERATION_KIND_EXISTS, result -> Reply.createInteger(isMatch(result) ? -1 : -2));
            case "MGET" ->
                parseKeys(
                        command,
                        OPERATION_KIND_GET,
                        results -> Reply.createArray(results.stream()
                                .map(DataCommands::createValueReply)
                                .toList()));
            case "EXISTS" -> parseKeys(command, OPERATION_KIND_EXISTS, DataCommands::countMatches);
            case "DEL", "UNLINK" -> parseKeys(command, OPERATION_KIND_DELETE, DataCommands::countMatches);
            case "SET" -> checkArity(command, 3, UNLIMITED, () -> parseSet(command));
            case "SETNX" -> checkArity(command, 3, 3, () -> parsePairs(command, OPERATION_KIND_SET_IF_ABSENT));
            case "MSET" -> parsePairs(command, OPERATION_KIND_SET);
            case "MSETNX" -> parsePairs(command, OPERATION_KIND_SET_IF_ABSENT);
            case "GETDEL" ->
                checkArity(
                        command,
                        2,
                        2,
                        () -> createCommand(
                                beginDelete(command).setReturnsValue(true).build(), DataCommands::createValueReply));
            case "DELIFEQ" ->
                checkArity(
                        command,
                        3,
                        3,
                        () -> new RowCommand(
                                List.of(beginDelete(command)
                                        .setExpectedValue(command.arguments().get(2))
                                        .build()),
                                DataCommands::countMatches));
            case "INCR" -> checkArity(command, 2, 2, () -> createIncrement(command, 1));
            case "DECR" -> checkArity(command, 2, 2, () -> createIncrement(command, -1));
            case "INCRBY" -> checkArity(command, 3, 3, () -> parseIncrement(command, 1));
            case "DECRBY" -> checkArity(command, 3, 3, () -> parseIncrement(command, -1));
            default -> null;
        };
        return parsed instanceof RowCommand rows ? checkKeySizes(rows) : parsed;
    }

    static ParsedCommand parseWatch(Request.Command command) {
        ParsedCommand parsed = parseKeys(command, OperationKind.OPERATION_KIND_WATCH, results -> Reply.OK);
        return parsed instanceof RowCommand rows ? checkKeySizes(rows) : parsed;
    }

    static Execution.Immediate refuseLongKey(ByteString key) {
        return Execution.createError(
                "ERR key of " + key.size() + " bytes exceeds the limit of " + Limits.MAX_KEY_BYTES);
    }

    private static ParsedCommand parseKey(
            Request.Command command, OperationKind kind, Function<DataResult, Reply> replyFactory) {
        return checkArity(
                command,
                2,
                2,
                () -> createCommand(Steps.createStep(kind, command.arguments().get(1)), replyFactory));
    }

    private static ParsedCommand parseKeys(
            Request.Command command, OperationKind kind, Function<List<DataResult>, Reply> replyFactory) {
        return checkArity(
                command,
                2,
                UNLIMITED,
                () -> new RowCommand(
                        command.arguments().stream()
                                .skip(1)
                                .map(key -> Steps.createStep(kind, key))
                                .toList(),
                        replyFactory));
    }

    private static ParsedCommand parseSet(Request.Command command) {
        Step.Builder step = Steps.beginStep(
                OPERATION_KIND_SET,
                command.arguments().get(1),
                command.arguments().get(2));
        String condition = "";
        for (int index = 3; index < command.getArgumentCount(); index++) {
            String option = command.getKeyword(index);
            switch (option) {
                case "GET" -> step.setReturnsValue(true);
                // No row has an expiry to keep.
                case "KEEPTTL" -> {}
                case "NX", "XX", "IFEQ" -> {
                    if (!condition.isEmpty() && (!condition.equals(option) || option.equals("IFEQ"))) {
                        return Execution.createError("ERR syntax error: NX, XX and IFEQ exclude each other");
                    } else if (!option.equals("IFEQ")) {
                        step.setKind(
                                option.equals("NX") ? OPERATION_KIND_SET_IF_ABSENT : OPERATION_KIND_SET_IF_PRESENT);
                    } else if (++index < command.getArgumentCount()) {
                        step.setExpectedValue(command.arguments().get(index));
                    } else {
                        return Execution.createError("ERR syntax error: IFEQ needs the expected value");
                    }
                    condition = option;
                }
                default -> {
                    return Execution.createError(
                            "ERR syntax error: SET supports only NX, XX, IFEQ and GET, not '" + command.getText(index)
                                    + "'" + (EXPIRY_OPTIONS.contains(option) ? "; no key expires" : ""));
                }
            }
        }
        return createCommand(
                step.build(),
                step.getReturnsValue()
                        ? DataCommands::createValueReply
                        : result -> isMatch(result) ? Reply.OK : Reply.NULL);
    }

    /** Parses MSET, MSETNX or SETNX. The last value of a repeated key counts. */
    private static ParsedCommand parsePairs(Request.Command command, OperationKind kind) {
        if (command.getArgumentCount() < 3 || command.getArgumentCount() % 2 == 0) {
            return Execution.createImmediate(command.createArityError());
        }
        Map<ByteString, Step> stepsByKey = new LinkedHashMap<>();
        for (int index = 1; index < command.getArgumentCount(); index += 2) {
            ByteString key = command.arguments().get(index);
            stepsByKey.put(
                    key,
                    Steps.beginStep(kind, key, command.arguments().get(index + 1))
                            .build());
        }
        List<Step> steps = List.copyOf(stepsByKey.values());
        return kind == OPERATION_KIND_SET
                ? new RowCommand(steps, results -> Reply.OK)
                : new RowCommand(
                        Steps.joinSteps(steps),
                        results -> Reply.createInteger(results.stream().allMatch(DataCommands::isMatch) ? 1 : 0));
    }

    private static ParsedCommand parseIncrement(Request.Command command, int sign) {
        OptionalLong amount = Counters.parseCounter(command.arguments().get(2));
        if (amount.isEmpty()) {
            return Execution.createError(NOT_AN_INTEGER);
        }
        return sign < 0 && amount.getAsLong() == Long.MIN_VALUE
                ? Execution.createError("ERR decrement would overflow")
                : createIncrement(command, sign * amount.getAsLong());
    }

    private static RowCommand createIncrement(Request.Command command, long increment) {
        return createCommand(
                Steps.createIncrement(command.arguments().get(1), increment),
                result -> Reply.createInteger(Long.parseLong(result.value().toStringUtf8())));
    }

    private static Step.Builder beginDelete(Request.Command command) {
        return Steps.beginStep(OPERATION_KIND_DELETE, command.arguments().get(1), ByteString.EMPTY);
    }

    private static RowCommand createCommand(Step step, Function<DataResult, Reply> replyFactory) {
        return new RowCommand(List.of(step), results -> replyFactory.apply(results.get(0)));
    }

    private static ParsedCommand checkArity(
            Request.Command command, int minCount, int maxCount, Supplier<ParsedCommand> parser) {
        int count = command.getArgumentCount();
        return count < minCount || count > maxCount
                ? Execution.createImmediate(command.createArityError())
                : parser.get();
    }

    private static ParsedCommand checkKeySizes(RowCommand command) {
        for (Step step : command.steps()) {
            if (step.getKey().size() > Limits.MAX_KEY_BYTES) {
                return refuseLongKey(step.getKey());
            }
        }
        return command;
    }

    private static Reply createValueReply(DataResult result) {
        return isMatch(result) ? new Reply.Bulk(result.value()) : Reply.NULL;
    }

    private static Reply countMatches(List<DataResult> results) {
        return Reply.createInteger(
                results.stream().filter(DataCommands::isMatch).count());
    }

    private static boolean isMatch(DataResult result) {
        return result.status() == DataResult.Status.OK;
    }
}
