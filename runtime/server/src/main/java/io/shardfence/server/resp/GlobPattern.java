package io.shardfence.server.resp;

import com.google.protobuf.ByteString;

/**
 * A Redis glob over bytes: {@code *}, {@code ?}, {@code [a-z]}, {@code [^a]} and backslash escapes. Matching takes at
 * most the product of the two lengths, where a regular expression could take exponential time on the event loop.
 */
record GlobPattern(ByteString pattern) {
    static final int MAX_BYTES = 256;

    private static final int MISMATCH = -1;

    /** Returns a bound on the pattern bytes that matching reads for each byte of a text. */
    int getCostPerByte() {
        int starIndex = 0;
        while (starIndex < pattern.size() && getByte(starIndex) != '*') {
            starIndex++;
        }
        return Math.max(1, pattern.size() - starIndex);
    }

    /** Returns a prefix of every text that matches. */
    ByteString getLiteralPrefix() {
        ByteString.Output prefix = ByteString.newOutput();
        for (int index = 0; index < pattern.size() && "*?[".indexOf(getByte(index)) < 0; index++) {
            if (getByte(index) == '\\' && index + 1 < pattern.size()) {
                index++;
            }
            prefix.write(getByte(index));
        }
        return prefix.toByteString();
    }

    boolean matches(ByteString text) {
        if (text.isEmpty()) {
            // In Redis a star matches the empty key only if it is the whole pattern.
            return pattern.isEmpty() || (pattern.size() == 1 && getByte(0) == '*');
        }
        int patternIndex = 0;
        int textIndex = 0;
        int afterStarIndex = MISMATCH;
        int starTextIndex = 0;
        while (textIndex < text.size()) {
            if (getByte(patternIndex) == '*') {
                afterStarIndex = ++patternIndex;
                starTextIndex = textIndex;
                if (patternIndex == pattern.size()) {
                    return true;
                }
                continue;
            }
            patternIndex = matchElement(patternIndex, text.byteAt(textIndex++) & 0xff);
            if (patternIndex == MISMATCH) {
                if (afterStarIndex == MISMATCH) {
                    return false;
                }
                patternIndex = afterStarIndex;
                textIndex = ++starTextIndex;
            }
        }
        while (getByte(patternIndex) == '*') {
            patternIndex++;
        }
        return patternIndex == pattern.size();
    }

    /** Returns the index after the element at {@code index} if that matches {@code value}, and else MISMATCH. */
    private int matchElement(int index, int value) {
        int element = getByte(index);
        if (element == '[') {
            return matchClass(index + 1, value);
        } else if (element == '\\' && index + 1 < pattern.size()) {
            return getByte(index + 1) == value ? index + 2 : MISMATCH;
        }
        return element == '?' || element == value ? index + 1 : MISMATCH;
    }

    private int matchClass(int startIndex, int value) {
        boolean negated = getByte(startIndex) == '^';
        boolean found = false;
        int index = negated ? startIndex + 1 : startIndex;
        for (; index < pattern.size() && getByte(index) != ']'; index++) {
            int first = getByte(index);
            if (first == '\\' && index + 1 < pattern.size()) {
                first = getByte(++index);
            } else if (getByte(index + 1) == '-' && index + 2 < pattern.size()) {
                // As in Redis, even a closing bracket ends a range.
                index += 2;
            }
            int last = getByte(index);
            found |= value >= Math.min(first, last) && value <= Math.max(first, last);
        }
        return found != negated ? Math.min(index + 1, pattern.size()) : MISMATCH;
    }

    /** Returns -1 past the end of the pattern. */
    private int getByte(int index) {
        return index < pattern.size() ? pattern.byteAt(index) & 0xff : -1;
    }
}
