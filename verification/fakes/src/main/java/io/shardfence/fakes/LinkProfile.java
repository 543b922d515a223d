package io.shardfence.fakes;

/**
 * The behaviour of one direction of a link. Each lane delivers in order, except for the reordered messages and the
 * duplicates, which get an extra delay of up to {@code maxReorderDelayUs}. A {@code bytesPerSecond} of 0 means no cap.
 */
public record LinkProfile(
        long minDelayUs,
        long maxDelayUs,
        double lossProbability,
        double duplicateProbability,
        double reorderProbability,
        long maxReorderDelayUs,
        long bytesPerSecond) {
    /** Reliable and in order, with a round trip of 0.2 to 1 ms. */
    public static final LinkProfile LAN = new LinkProfile(100, 500, 0, 0, 0, 50_000, 0);

    public LinkProfile withDelayUs(long minUs, long maxUs) {
        return new LinkProfile(
                minUs,
                maxUs,
                lossProbability,
                duplicateProbability,
                reorderProbability,
                maxReorderDelayUs,
                bytesPerSecond);
    }

    public LinkProfile withLoss(double probability) {
        return new LinkProfile(
                minDelayUs,
                maxDelayUs,
                probability,
                duplicateProbability,
                reorderProbability,
                maxReorderDelayUs,
                bytesPerSecond);
    }

    public LinkProfile withDuplication(double probability) {
        return new LinkProfile(
                minDelayUs,
                maxDelayUs,
                lossProbability,
                probability,
                reorderProbability,
                maxReorderDelayUs,
                bytesPerSecond);
    }

    public LinkProfile withReordering(double probability, long maxExtraDelayUs) {
        return new LinkProfile(
                minDelayUs,
                maxDelayUs,
                lossProbability,
                duplicateProbability,
                probability,
                maxExtraDelayUs,
                bytesPerSecond);
    }

    public LinkProfile withBytesPerSecond(long cap) {
        return new LinkProfile(
                minDelayUs,
                maxDelayUs,
                lossProbability,
                duplicateProbability,
                reorderProbability,
                maxReorderDelayUs,
                cap);
    }
}
