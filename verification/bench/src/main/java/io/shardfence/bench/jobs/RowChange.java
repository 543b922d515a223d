package io.shardfence.bench.jobs;

import java.util.Optional;

/** The changes that the benchmark of jobs applies to the imported rows, in this order. */
enum RowChange {
    /** Spreads the store over several levels before the full backup. */
    AGE(8, 0),
    SMALL(1000, 0),
    /** A night's changes: 2% of the rows, of which every tenth is a delete. */
    NIGHT(50, 10);

    private final int stride;
    private final int deleteInterval;

    RowChange(int stride, int deleteInterval) {
        this.stride = stride;
        this.deleteInterval = deleteInterval;
    }

    boolean affectsRow(long rowIndex) {
        return rowIndex % stride == 0;
    }

    /** Returns the value that this change gives an affected row, which is empty for a delete. */
    Optional<String> createValue(long rowIndex) {
        return deleteInterval > 0 && rowIndex / stride % deleteInterval == 1
                ? Optional.empty()
                : Optional.of(PaymentRows.createValue(rowIndex, stride));
    }
}
