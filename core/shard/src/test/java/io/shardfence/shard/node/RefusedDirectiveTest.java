package io.shardfence.shard.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.wire.Decision;
import io.shardfence.protocol.wire.Directive;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.OwnershipCorrection;
import io.shardfence.protocol.wire.ShardReport;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard with the fence of term 1 checks its ownership, and has proposed a directive of term 3 that lacks the correction. */
class RefusedDirectiveTest {
    private static final int CHUNK_COUNT = 4;

    private final ScriptedServer server = new ScriptedServer();
    private final ScriptedReplica replica = new ScriptedReplica();
    private final ShardReplica shard = new ShardReplica(server.context, 0, server.store, replica, () -> {});
    private long doubtId;

    @BeforeEach
    void proposeDirectiveWithoutCorrection() {
        shard.onDirective(createDirective(1).build());
        commitAndReadReport();
        shard.proposeOwnershipCheck();
        replica.commitProposals(shard);
        // The repetition of an applied directive causes a report.
        shard.onDirective(createDirective(1).build());
        doubtId = commitAndReadReport().getOwnershipDoubtId();
        assertThat(doubtId).isNotZero();
        shard.onDirective(createDirective(3).setSequence(2).build());
        assertThat(replica.proposals).hasSize(1);
    }

    /** seed-116002592. Term 2 stands for coordinators that have lost term 3. */
    @ParameterizedTest
    @ValueSource(longs = {2, 9})
    void correctionNeedNotListTheDecisionOfARefusedDirective(long term) {
        assertThat(commitAndReadReport().getTerm()).isEqualTo(1);

        shard.onDirective(createCorrection(term).build());

        assertThat(replica.proposals).hasSize(1);
        ShardReport report = commitAndReadReport();
        assertThat(report.getTerm()).isEqualTo(term);
        assertThat(report.getOwnershipDoubtId()).isZero();
    }

    @Test
    void correctionMustListTheDecisionOfTheFence() {
        commitAndReadReport();

        shard.onDirective(createCorrection(9).removeDecisions(1).build());

        assertThat(replica.proposals).isEmpty();
    }

    @Test
    void unappliedDirectiveExcludesAnEarlierTerm() {
        shard.onDirective(createCorrection(2).build());

        assertThat(replica.proposals).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void refusedDirectiveExcludesItsRepetitionAndItsPredecessor(long sequence) {
        commitAndReadReport();

        shard.onDirective(createDirective(3).setSequence(sequence).build());

        assertThat(replica.proposals).isEmpty();
    }

    private ShardReport commitAndReadReport() {
        replica.commitProposals(shard);
        server.scheduler.runFor(1);
        List<Envelope> reports = server.drainMessages(Envelope::hasShardReport);
        return reports.get(reports.size() - 1).getShardReport();
    }

    private Directive.Builder createCorrection(long term) {
        return createDirective(term)
                .setOwnershipCorrection(OwnershipCorrection.newBuilder()
                        .setDoubtId(doubtId)
                        .addOwnedChunks(ChunkSpace.createRange(0, CHUNK_COUNT)));
    }

    /** Lists only the decisions of {@code term} and of the fence, as after more elections than the recent decisions cover. */
    private static Directive.Builder createDirective(long term) {
        return Directive.newBuilder()
                .setTerm(term)
                .setSequence(1)
                .setLeadershipId(term)
                .addDecisions(Decision.newBuilder().setLeadershipId(term).setIndex(term))
                .addDecisions(Decision.newBuilder().setLeadershipId(1).setIndex(1))
                .setCoordinatorNode(ScriptedServer.PEER)
                .setChunkCount(CHUNK_COUNT)
                .setInitialChunks(ChunkSpace.createRange(0, CHUNK_COUNT));
    }
}
