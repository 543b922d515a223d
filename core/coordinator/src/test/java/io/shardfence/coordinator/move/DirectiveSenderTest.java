package io.shardfence.coordinator.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.context.LeaderContext;
import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.coordinator.monitor.NodeLiveness;
import io.shardfence.coordinator.monitor.ShardReports;
import io.shardfence.coordinator.state.CoordinatorRules;
import io.shardfence.fakes.FakeNetwork;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.ShardReport;
import io.shardfence.raft.Replica;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DirectiveSenderTest {
    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final StateScript script = new StateScript(4);
    private final List<Directive> sentDirectives = new ArrayList<>();
    private final List<Integer> receivers = new ArrayList<>();
    private final ShardReports reports = new ShardReports(scheduler);

    /** Such a list would carry a later term's state under the earlier term's fence. */
    @Test
    void deposedLeaderListsNothingThatItAppliedInALaterTerm() {
        DirectiveSender sender = createSender();
        sender.markChanged(0);
        scheduler.runFor(10);

        script.beginTerm();
        sender.markChanged(0);
        scheduler.runFor(10);

        assertThat(sentDirectives).extracting(Directive::getSequence).containsOnly(1L);
    }

    @Test
    void doubtOfAFormerMemberIsAnsweredOnlyToThePresentOnes() {
        int formerMember = 99;
        ShardReport report = ShardReport.newBuilder()
                .setOwnershipDoubtId(1)
                .setReportNumber(1)
                .build();
        reports.add(formerMember, report);

        createSender().answerDoubt(report);
        scheduler.runFor(10);

        assertThat(sentDirectives).allMatch(Directive::hasOwnershipCorrection);
        assertThat(receivers).isEqualTo(script.state.getTopology().getShards(0).getReplicasList());
    }

    private DirectiveSender createSender() {
        FakeNetwork network = new FakeNetwork(scheduler);
        network.connect(script.state.getTopology().getShards(0).getReplicas(0), scheduler.createProcess());
        network.addFilter((sender, receiver, lane, message) ->
                receivers.add(receiver) && sentDirectives.add(message.getDirective()));
        Replica replica = (Replica) Proxy.newProxyInstance(
                Replica.class.getClassLoader(), new Class<?>[] {Replica.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("getWallClockOffsetsUs")) {
                        return Map.of(1, 0L);
                    }
                    assertThat(method.getName()).isIn("getTerm", "getAppliedLeadershipId");
                    return script.term;
                });
        LeaderContext context = new LeaderContext(
                network.connect(1, scheduler.createProcess()).createEnvironment(Tracer.NONE),
                CoordinatorRules.DEFAULT,
                script.state,
                replica,
                reports,
                new NodeLiveness(scheduler));
        context.silentShards().onReport(reports.getReport(0));
        return new DirectiveSender(context);
    }
}
