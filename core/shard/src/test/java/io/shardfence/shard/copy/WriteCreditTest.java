package io.shardfence.shard.copy;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteCreditTest {
    private static final int SMALL_WRITE_BYTES = 2_000;
    private static final int LARGE_WRITE_BYTES = 200_000;
    private static final int CREDIT_BYTES = 50_000;
    private static final int CREDIT_COUNT = 160;

    /** Small writers take each credit, so the balance never covers a large write. */
    @Test
    void holdDebtAdmitsLargeWritesAndIsRepaidAtHalfOfTheCredit() {
        long holdDebtBytes = (long) CREDIT_COUNT * CREDIT_BYTES / 2;
        WriteCredit credit = new WriteCredit(512 << 10);
        credit.setBalanceAfterHold(-holdDebtBytes);
        int largeWriteCount = 0;
        int smallWriteCount = 0;

        for (int index = 0; index < CREDIT_COUNT; index++) {
            credit.addCredit(CREDIT_BYTES);
            if (credit.admitsWrite(LARGE_WRITE_BYTES)) {
                credit.chargeWrite(LARGE_WRITE_BYTES);
                largeWriteCount++;
            }
            while (credit.admitsWrite(SMALL_WRITE_BYTES)) {
                credit.chargeWrite(SMALL_WRITE_BYTES);
                smallWriteCount++;
            }
        }

        assertThat(largeWriteCount).isGreaterThanOrEqualTo(9);
        assertThat(smallWriteCount).isGreaterThanOrEqualTo(900);
        assertThat(credit.getNetBalance()).isGreaterThanOrEqualTo(-LARGE_WRITE_BYTES);
    }
}
