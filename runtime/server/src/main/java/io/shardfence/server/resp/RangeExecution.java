package io.shardfence.server.resp;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Counters;
import io.shardfence.protocol.Limits;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ScanKeys;
import io.shardfence.routing.QueryResult;
import io.shardfence.routing.TagRange;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** {@code RANGE from to [AFTER key] [LIMIT n] [REV] [WITHVALUES]}. A reply that is shorter than its limit ends the range. */
final class RangeExecution extends QueryExecution {
    private static final int MAX_PAGE_KEY_COUNT = 10_000;
    /** A shard ends a page at 256 KiB, after the row that passes that size. */
    private static final int KEY_PAGE_BYTES = (256 << 10) + Limits.MAX_KEY_BYTES;

    private final Keyspace keyspace;
    private final TagRange.Pager pager;
    private final boolean returnsValues;
    private final List<Reply> elements = new ArrayList<>();
    private long memoryBytes;

    private RangeExecution(Keyspace keyspace, TagRange.Pager pager, boolean returnsValues) {
        this.keyspace = keyspace;
        this.pager = pager;
        this.returnsValues = returnsValues;
    }

    static Execution parseRange(Keyspace keyspace, Request.Command command) {
        if (command.getArgumentCount() < 3) {
            return Execution.createImmediate(command.createArityError());
        }
        List<ByteString> arguments = command.arguments();
        ByteString after = null;
        long maxRowCount = Long.MAX_VALUE;
        boolean reverse = false;
        boolean returnsValues = false;
        for (int index = 3; index < arguments.size(); index++) {
            String option = command.getKeyword(index);
            if (option.equals("REV")) {
                reverse = true;
            } else if (option.equals("WITHVALUES")) {
                returnsValues = true;
            } else if (option.equals("AFTER") && index + 1 < arguments.size()) {
                after = arguments.get(++index);
            } else if (option.equals("LIMIT") && index + 1 < arguments.size()) {
                maxRowCount = Counters.parseCounter(arguments.get(++index)).orElse(0);
            } else {
                return Execution.createError("ERR syntax error at '" + command.getText(index)
                        + "': expected RANGE from to [AFTER key] [LIMIT n] [REV] [WITHVALUES]");
            }
        }
        TagRange range = new TagRange(arguments.get(1), arguments.get(2), reverse);
        for (ByteString key :
                after == null ? List.of(range.from(), range.to()) : List.of(range.from(), range.to(), after)) {
            if (key.size() > Limits.MAX_KEY_BYTES) {
                return DataCommands.refuseLongKey(key);
            } else if (!range.hasSameTag(key)) {
                return Execution.createError("CROSSSLOT the keys of RANGE must all have the same {tag}");
            }
        }
        return maxRowCount < 1
                ? Execution.createError("ERR LIMIT must be a positive integer")
                : new RangeExecution(keyspace, range.createPager(after, maxRowCount, returnsValues), returnsValues);
    }

    @Override
    @Nullable
    Reply advanceQuery(OperationWindow window, @Nullable QueryResult result) {
        if (result != null && !result.isOk()) {
            OptionalInt discardedCount = pager.restartInstant(result);
            if (discardedCount.isEmpty()) {
                return createFailureReply(result);
            }
            removeLastElements(discardedCount.getAsInt() * (returnsValues ? 2 : 1));
        } else if (result != null) {
            pager.acceptPage(result.reply()).forEach(this::addRow);
        }
        if (memoryBytes > MultiKeyExecution.MAX_REPLY_BYTES) {
            return Reply.createError("ERR the rows exceed the reply limit of " + MultiKeyExecution.MAX_REPLY_BYTES
                    + " bytes; read them in parts, with LIMIT and AFTER");
        } else if (pager.isFinished()) {
            return Reply.createArray(elements);
        }
        setHeldBytes(window, memoryBytes);
        ScanKeys request = pager.createRequest(MAX_PAGE_KEY_COUNT);
        int pageBytes = returnsValues
                ? KEY_PAGE_BYTES + Limits.MAX_VALUE_BYTES
                : Math.min(KEY_PAGE_BYTES, request.getMaxKeyCount() * Limits.MAX_KEY_BYTES);
        if (window.getMemory().reserveBytes(pageBytes)) {
            recordReservation(pageBytes);
            keyspace.scanKeys(request, Keyspace.TIMEOUT_MS, beginFetch(window));
        }
        return null;
    }

    private void removeLastElements(int elementCount) {
        for (int index = 0; index < elementCount; index++) {
            memoryBytes -= elements.remove(elements.size() - 1).getMemoryBytes();
        }
    }

    private void addRow(Row row) {
        addElement(row.getKey());
        if (returnsValues) {
            addElement(row.getValue());
        }
    }

    /** It does not copy {@code bytes}, because the reply needs nearly all of the page. */
    private void addElement(ByteString bytes) {
        Reply element = new Reply.Bulk(bytes);
        elements.add(element);
        memoryBytes += element.getMemoryBytes();
    }
}
