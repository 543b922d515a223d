package io.shardfence.fakes;

/** The processor time that a process spends on sending or on receiving one message. */
public record MessageCost(long fixedUs, long perKibUs) {
    /** Messages take no time, so a process can never be overloaded. */
    public static final MessageCost NONE = new MessageCost(0, 0);

    long getDurationUs(int byteCount) {
        return fixedUs + perKibUs * byteCount / 1024;
    }
}
