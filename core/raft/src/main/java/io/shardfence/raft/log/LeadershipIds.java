package io.shardfence.raft.log;

/**
 * What a log stores as an entry's term: the term in the high half, and a random number in the low half. A term can be won
 * again after disks were rolled back, but not under the same id, so equal ids at an index imply equal logs up to it. An id
 * without a high half is a plain term, as in entry 1 and in data directory 5. Ids grow along every log.
 */
public final class LeadershipIds {
    private LeadershipIds() {}

    public static long createId(long term, int randomBits) {
        return (long) Math.toIntExact(term) << Integer.SIZE | Integer.toUnsignedLong(randomBits);
    }

    public static long getTerm(long id) {
        long term = id >>> Integer.SIZE;
        return term == 0 ? id : term;
    }

    /** Returns whether one log can hold an entry of {@code id} after one of {@code earlierId}. */
    public static boolean canFollow(long id, long earlierId) {
        return id == earlierId || getTerm(id) > getTerm(earlierId);
    }
}
