package io.shardfence.coordinator.state;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.ChunkRange;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The positions from {@code start} (inclusive) to {@code end} (exclusive), in units of 1/100 position. */
public record PositionRange(BigDecimal start, BigDecimal end) {
    public static final String SYNTAX = "A..B with A below B, each a percentage from 0% to 100% or 16 hex digits";
    private static final String BOUND = "(\\d{1,3}(?:\\.\\d{1,20})?%|[0-9a-fA-F]{16})";
    private static final Pattern RANGE = Pattern.compile(BOUND + "\\.\\." + BOUND);
    private static final BigDecimal POSITION_COUNT = new BigDecimal(BigInteger.ONE.shiftLeft(Long.SIZE));
    private static final BigDecimal MAX_BOUND = POSITION_COUNT.movePointRight(2);

    /** Returns nothing unless {@code text} has the {@link #SYNTAX}. */
    public static Optional<PositionRange> parse(String text) {
        Matcher matcher = RANGE.matcher(text);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        return Optional.of(new PositionRange(parseBound(matcher.group(1)), parseBound(matcher.group(2))))
                .filter(range -> range.start.compareTo(range.end) < 0 && range.end.compareTo(MAX_BOUND) <= 0);
    }

    /** Returns the chunks that start within the range. */
    public ChunkRange getChunks(ChunkSpace space) {
        return ChunkSpace.createRange(findFirstChunk(space, start), findFirstChunk(space, end));
    }

    /** Returns the first position within the range, which is above {@link #getLastPosition} if it has none. */
    public BigInteger getFirstPosition() {
        return roundUp(start);
    }

    public BigInteger getLastPosition() {
        return roundUp(end).subtract(BigInteger.ONE);
    }

    private static BigInteger roundUp(BigDecimal bound) {
        return bound.movePointLeft(2).setScale(0, RoundingMode.CEILING).toBigInteger();
    }

    private static BigDecimal parseBound(String text) {
        return text.endsWith("%")
                ? new BigDecimal(text.substring(0, text.length() - 1)).multiply(POSITION_COUNT)
                : new BigDecimal(new BigInteger(text, 16)).movePointRight(2);
    }

    /** Returns the first chunk that starts at or after {@code bound}, or the chunk count. */
    private static int findFirstChunk(ChunkSpace space, BigDecimal bound) {
        BigInteger position = roundUp(bound);
        if (position.bitLength() > Long.SIZE) {
            return space.chunkCount();
        }
        int chunk = space.getChunk(position.longValue());
        return space.getFirstPosition(chunk) == position.longValue() ? chunk : chunk + 1;
    }
}
