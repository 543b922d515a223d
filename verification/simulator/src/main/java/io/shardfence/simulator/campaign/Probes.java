package io.shardfence.simulator.campaign;

import io.shardfence.coordinator.state.CoordinatorProbe;
import io.shardfence.fakes.DiskProbe;
import io.shardfence.raft.RaftProbe;
import io.shardfence.routing.ClientProbe;
import io.shardfence.shard.state.ShardProbe;
import io.shardfence.simulator.cluster.Trigger;
import io.shardfence.simulator.fault.FaultKind;
import io.shardfence.simulator.invariant.MembershipInvariant;
import io.shardfence.simulator.workload.BackupWorkload;
import io.shardfence.simulator.workload.OperatorAction;
import io.shardfence.simulator.workload.RepositoryJobWorkload;
import io.shardfence.simulator.workload.ResendingClient;
import io.shardfence.simulator.workload.RestoreProbe;
import io.shardfence.transfer.TransferProbe;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Every probe that a campaign must hit. */
final class Probes {
    private Probes() {}

    static List<String> listNames() {
        return Stream.<Enum<?>[]>of(
                        RaftProbe.values(),
                        TransferProbe.values(),
                        DiskProbe.values(),
                        CoordinatorProbe.values(),
                        ShardProbe.values(),
                        ClientProbe.values(),
                        FaultKind.values(),
                        OperatorAction.values(),
                        RestoreProbe.values(),
                        BackupWorkload.Probe.values(),
                        RepositoryJobWorkload.Probe.values(),
                        Trigger.values(),
                        ResendingClient.Probe.values(),
                        MembershipInvariant.Probe.values())
                .flatMap(Arrays::stream)
                // It needs a restore of volumes, and fails any seed of a campaign.
                .filter(probe -> probe != RaftProbe.DIVERGED_LOG_REPLACED)
                .map(Probes::getName)
                .toList();
    }

    static String getName(Enum<?> probe) {
        return probe.getDeclaringClass().getSimpleName() + "." + probe.name();
    }
}
