package io.shardfence.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class CopyAdmissionTest {
    private final CopyAdmission admission = new CopyAdmission(0);

    @Test
    void lightTrafficAdmitsEveryCopy() {
        admission.recordOperations(CopyAdmission.FREE_OPERATIONS_PER_SECOND);
        assertEquals(250, admission.admitCopies(250, 1_000));
        assertEquals(250, admission.admitCopies(250, 1_000));
    }

    @Test
    void heavyTrafficSpacesBurstsUntilItEnds() {
        long gapMs = (long) (CopyAdmission.MAX_BURST_COUNT * CopyAdmission.MAX_INTERVAL_MS);
        admission.recordOperations(1_000_000);
        assertEquals(CopyAdmission.MAX_BURST_COUNT, admission.admitCopies(250, 1_000));
        assertEquals(0, admission.admitCopies(250, 999 + gapMs));
        assertEquals(CopyAdmission.MAX_BURST_COUNT, admission.admitCopies(250, 1_000 + gapMs));
        assertEquals(250, admission.admitCopies(250, 2_000));
    }
}
