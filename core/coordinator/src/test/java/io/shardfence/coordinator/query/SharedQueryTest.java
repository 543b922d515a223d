package io.shardfence.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.context.QueryTask;
import io.shardfence.coordinator.fixture.CoordinatorCluster;
import io.shardfence.fakes.LinkProfile;
import io.shardfence.protocol.wire.AdminReply;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.StatusQuery;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedQueryTest {
    @Test
    void callThatJoinsDuringARunGetsALaterOne() {
        AtomicInteger runCount = new AtomicInteger();
        SharedQuery query = new SharedQuery(() -> {
            int runNumber = runCount.incrementAndGet();
            AtomicInteger stepCount = new AtomicInteger();
            return () -> stepCount.incrementAndGet() < 2
                    ? null
                    : AdminReply.newBuilder().setRequestId(runNumber);
        });
        QueryTask first = query.joinNextRun();
        QueryTask second = query.joinNextRun();

        assertThat(first.runStep()).isNull();
        QueryTask late = query.joinNextRun();

        assertThat(second.runStep().getRequestId()).isEqualTo(1);
        assertThat(first.runStep().getRequestId()).isEqualTo(1);
        assertThat(late.runStep()).isNull();
        assertThat(late.runStep().getRequestId()).isEqualTo(2);
    }

    @Test
    void concurrentCallsOfStatusGetOneResult() {
        CoordinatorCluster cluster =
                new CoordinatorCluster(IntStream.range(0, 600).map(shard -> 1).toArray());
        cluster.scheduler.runFor(3_000);
        cluster.network.setDefaultProfile(LinkProfile.LAN.withDelayUs(300, 300));

        List<Long> requestIds = IntStream.range(0, 100)
                .mapToObj(index -> cluster.sendRequest(
                        cluster.findLeader(), AdminRequest.newBuilder().setStatus(StatusQuery.getDefaultInstance())))
                .toList();

        assertThat(requestIds.stream()
                        .map(id -> cluster.waitForReply(id).getStatus().getTimeUs())
                        .distinct())
                .singleElement()
                .isNotEqualTo(0L);
    }
}
