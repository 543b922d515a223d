package io.shardfence.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class GroupLogTest {
    @Test
    void appendsAllocateAConstantAmountEach() {
        int entryCount = 20_000;
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        GroupLog log = new GroupLog(new SegmentList());
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        for (int index = 1; index <= entryCount; index++) {
            log.setNextIndex(index + 1L);
        }

        assertThat(log.getNextIndex()).isEqualTo(entryCount + 1);
        assertThat((threads.getCurrentThreadAllocatedBytes() - initialBytes) / entryCount)
                .isLessThan(1_000);
    }
}
