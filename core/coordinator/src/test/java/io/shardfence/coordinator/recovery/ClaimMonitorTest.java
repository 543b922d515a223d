package io.shardfence.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.env.Environment;
import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.env.Network;
import io.shardfence.protocol.env.Tracer;
import io.shardfence.protocol.wire.ClaimRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.NodeInfo;
import io.shardfence.protocol.wire.ShardInventory;
import io.shardfence.protocol.wire.ShardStatus;
import io.shardfence.protocol.wire.Topology;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** quorum-1. Chunk 0 has moved from {@link #OUTDATED_SHARD}, which has lost that, through {@link #DONOR} to {@link #RECIPIENT}. */
class ClaimMonitorTest {
    private static final int OUTDATED_SHARD = 0;
    private static final int DONOR = 1;
    private static final int RECIPIENT = 2;
    private static final int SILENT_SHARD = 3;
    private static final int CHUNK_COUNT = 1_000;
    private static final long MAP_VERSION = 100;

    private final FakeScheduler scheduler = new FakeScheduler(1);
    private final FakeProcess process = scheduler.createProcess();
    private final List<ClaimRequest> requests = new ArrayList<>();
    private final ClaimMonitor monitor =
            new ClaimMonitor(new Environment(1, process, new RecordingNetwork(), process.getRandom(), Tracer.NONE));

    @Test
    void recipientThatAnswersOnlyOnceOutdatesTheFormerOwner() {
        monitor.onClaim(createRecipientInventory());
        submitFormerOwnerClaims();

        runTicks();

        assertThat(requests)
                .filteredOn(ClaimRequest::hasOutdatedMapVersion)
                .extracting(ClaimRequest::getShard)
                .containsOnly(OUTDATED_SHARD);
    }

    /** departures-1. */
    @Test
    void recipientThatAnswersOnlyOnceAndHasPassedTheChunkOnOutdatesTheFormerOwner() {
        ShardInventory.Builder recipient = createRecipientInventory().toBuilder()
                .clearOwnedBounds()
                .clearAcquisitions()
                .setMapVersion(MAP_VERSION + 1);
        addDeparture(recipient, 0, SILENT_SHARD, MAP_VERSION + 1);
        monitor.onClaim(recipient.build());
        submitFormerOwnerClaims();
        Runnable assertion = () -> assertThat(requests)
                .filteredOn(ClaimRequest::hasOutdatedMapVersion)
                .extracting(ClaimRequest::getShard)
                .containsOnly(OUTDATED_SHARD);

        runTicks();
        assertion.run();

        monitor.onClaim(recipient.build());
        runTicks();
        assertion.run();
    }

    @Test
    void shardIsAskedUntilItsDeparturesAreKept() {
        monitor.onClaim(createRecipientInventory());
        runTicks();
        assertThat(requests).extracting(ClaimRequest::getShard).contains(RECIPIENT);

        monitor.onClaim(createRecipientInventory());
        runTicks();
        assertThat(requests).extracting(ClaimRequest::getShard).doesNotContain(RECIPIENT);
    }

    private void submitFormerOwnerClaims() {
        ShardInventory.Builder donor = createInventory(DONOR, MAP_VERSION);
        addDeparture(donor, 0, RECIPIENT, MAP_VERSION);
        monitor.onClaim(donor.build());
        monitor.onClaim(createInventory(OUTDATED_SHARD, 0)
                .addOwnedBounds(0)
                .addOwnedBounds(1)
                .build());
    }

    /** Leaves in {@link #requests} those of one second. */
    private void runTicks() {
        Topology.Builder topology = Topology.newBuilder().setChunkCount(CHUNK_COUNT);
        for (int shard = 0; shard <= SILENT_SHARD; shard++) {
            topology.addShardsBuilder()
                    .setId(shard)
                    .setStatus(ShardStatus.SHARD_STATUS_ACTIVE)
                    .addReplicas(2);
        }
        requests.clear();
        for (int tick = 0; tick < 20; tick++) {
            monitor.onTick(topology.build());
            scheduler.runFor(50);
        }
    }

    private static ShardInventory createRecipientInventory() {
        ShardInventory.Builder inventory =
                createInventory(RECIPIENT, MAP_VERSION).addOwnedBounds(0).addOwnedBounds(1);
        for (int chunk = 1; chunk <= DepartureFilter.MAX_UNCHECKED_RANGE_COUNT + 1; chunk++) {
            addDeparture(inventory, chunk, SILENT_SHARD, chunk);
        }
        inventory
                .addAcquisitionsBuilder()
                .setMapVersion(MAP_VERSION)
                .setRecipient(RECIPIENT)
                .setChunkCount(CHUNK_COUNT)
                .addRanges(ChunkSpace.createRange(0, 1));
        return inventory.build();
    }

    private static ShardInventory.Builder createInventory(int shard, long mapVersion) {
        ShardInventory.Builder inventory =
                ShardInventory.newBuilder().setShard(shard).setMapVersion(mapVersion);
        inventory.getFenceBuilder().setChunkCount(CHUNK_COUNT);
        return inventory;
    }

    private static void addDeparture(ShardInventory.Builder inventory, int chunk, int recipient, long mapVersion) {
        inventory
                .addDeparturesBuilder()
                .setMoveId(mapVersion)
                .setMapVersion(mapVersion)
                .setRecipient(recipient)
                .setChunkCount(CHUNK_COUNT)
                .addRanges(ChunkSpace.createRange(chunk, chunk + 1));
    }

    private final class RecordingNetwork implements Network {
        @Override
        public void send(int peer, Lane lane, Envelope message) {
            requests.add(message.getRecovery().getClaimRequest());
        }

        @Override
        public void setNodes(List<NodeInfo> nodes) {}
    }
}
