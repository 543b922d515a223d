package io.shardfence.simulator;

import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_GET;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_SET;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_TRANSACTION;
import static io.shardfence.protocol.wire.OperationKind.OPERATION_KIND_WATCH;
import static io.shardfence.protocol.wire.OutcomeStatus.OUTCOME_STATUS_OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.client.DataResult;
import io.shardfence.protocol.Groups;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.Steps;
import io.shardfence.protocol.wire.BeginRepositoryJobCommand;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.KeyWatch;
import io.shardfence.protocol.wire.LoadSpec;
import io.shardfence.protocol.wire.OperationKind;
import io.shardfence.protocol.wire.Row;
import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.raft.log.Payloads;
import io.shardfence.routing.TagTransaction;
import io.shardfence.simulator.cluster.ClusterShape;
import io.shardfence.simulator.cluster.RuleSet;
import io.shardfence.simulator.cluster.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A leader checks a watch before it logs the transaction, so an import's commit that is logged but not applied would fall in between. */
class TransactionBesideImportTest {
    private static final long TIMEOUT_MS = 60_000;
    /** Far below an election timeout. */
    private static final long REPLICATION_PAUSE_MS = 50;

    private final Simulation simulation =
            new Simulation(1, ClusterShape.createStopped(3, 1, 4, 1, 4), RuleSet.PRODUCTION, 4);
    private final MemorySource source = new MemorySource(simulation.getCluster(), new Random(1), "imported");
    private final SimulatedClient router = simulation.getCluster().startClient();
    /** It is in the first segment. */
    private final Row importedRow = source.getRows().get(0);

    private boolean isCommitLogged;
    private boolean dropsCommit = true;

    @Test
    void watchFailsWhileTheCommitOfItsKeyIsLoggedButNotApplied() {
        source.endFaults();
        simulation.startCluster();
        runOperation(OPERATION_KIND_SET, ByteString.copyFromUtf8("initial"));
        KeyWatch watch =
                TagTransaction.createWatch(importedRow.getKey(), runOperation(OPERATION_KIND_WATCH, ByteString.EMPTY));
        importUntilCommitIsLogged();

        List<DataResult> results = new ArrayList<>();
        TagTransaction transaction = new TagTransaction(
                List.of(Steps.beginStep(OPERATION_KIND_SET, importedRow.getKey(), ByteString.copyFromUtf8("stale"))
                        .build()),
                List.of(watch));
        router.client()
                .execute(
                        OPERATION_KIND_TRANSACTION,
                        importedRow.getKey(),
                        transaction.encodeValue(),
                        TIMEOUT_MS,
                        results::add);
        simulation.getScheduler().runFor(REPLICATION_PAUSE_MS);
        dropsCommit = false;
        simulation.waitUntil("the transaction ends", () -> !results.isEmpty());
        simulation.getScheduler().runFor(10_000);

        assertThat(results).containsExactly(TagTransaction.WATCH_FAILED);
        assertThat(runOperation(OPERATION_KIND_GET, ByteString.EMPTY).value()).isEqualTo(importedRow.getValue());
    }

    private void importUntilCommitIsLogged() {
        simulation.getCluster().getNetwork().addFilter((sender, receiver, lane, message) -> {
            boolean isDropped = dropsCommit && containsCommit(message);
            isCommitLogged |= isDropped;
            return !isDropped;
        });
        LoadSpec.Builder spec = LoadSpec.newBuilder()
                .setLoadId(1)
                .setServedManifest(ByteString.copyFromUtf8("manifest"))
                .setOverwrite(true);
        simulation.requireOutcome(
                source.createCommand("import", BeginRepositoryJobCommand.Builder::setImport, spec), OUTCOME_STATUS_OK);
        simulation.waitUntil("the leader sends the commit of the first segment", () -> isCommitLogged);
    }

    private static boolean containsCommit(Envelope envelope) {
        return envelope.getRaft().getMessagesList().stream()
                .filter(message -> message.getGroup() != Groups.COORDINATOR)
                .flatMap(message -> message.getAppend().getPayloadsList().stream())
                .filter(Payloads::isCommand)
                .map(payload -> Protos.parse(ShardEntry.parser(), Payloads.getBody(payload)))
                .anyMatch(entry -> entry.getLoadStep().getCommittedCopyId() != 0);
    }

    private DataResult runOperation(OperationKind kind, ByteString value) {
        return simulation.awaitResult(
                callback -> router.client().execute(kind, importedRow.getKey(), value, TIMEOUT_MS, callback));
    }
}
