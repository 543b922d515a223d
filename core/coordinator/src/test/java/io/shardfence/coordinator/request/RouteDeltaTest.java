package io.shardfence.coordinator.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.coordinator.fixture.StateScript;
import io.shardfence.protocol.ChunkSpace;
import io.shardfence.protocol.RoutePages;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.RoutePage;
import io.shardfence.protocol.wire.RoutePageQuery;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteDeltaTest {
    @Test
    void deltasKeepACopyEqualToTheMapAcrossMovesSplitsAndRestarts() {
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            StateScript script = new StateScript(700, 901, 0);
            int[] copy = listOwners(script);
            long copyVersion = script.state.getMapVersion();
            for (int step = 1; step < 60; step++) {
                if (step % 25 == 0) {
                    assertThat(script.splitChunks(copy.length)).isTrue();
                    int[] parents = copy;
                    copy = IntStream.range(0, 2 * parents.length)
                            .map(chunk -> parents[chunk / 2])
                            .toArray();
                } else {
                    moveChunk(script, random.nextInt(4) == 0 ? copy.length - 1 : random.nextInt(copy.length));
                }
                if (random.nextInt(10) == 0) {
                    script.restoreFromCheckpoint();
                }
                if (random.nextInt(3) == 0) {
                    RoutePage page = fetchPage(script, createQuery(0).setAfterMapVersion(copyVersion));
                    assertThat(applyPage(copy, 0, page)).isEqualTo(copy.length);
                    assertThat(copy).isEqualTo(listOwners(script));
                    copyVersion = page.getMapVersion();
                }
            }
        }
    }

    @Test
    void pagesOfALargeMapHaveOnlyItsRunsOrItsChanges() {
        StateScript script = new StateScript(900_000, 900_000, 0);
        assertThat(fetchPage(script, createQuery(0)).getRunLengthsList()).containsExactly(900_000, 900_000);
        moveChunk(script, 1_000);
        moveChunk(script, 1_000_001);

        assertThat(fetchPage(script, createQuery(0).setAfterMapVersion(1)).getOwnersList())
                .containsExactly(RoutePages.UNCHANGED_OWNER, 1, 2, 1);
        assertThat(fetchPage(script, createQuery(0).setAfterMapVersion(2)).getOwnersList())
                .containsExactly(RoutePages.UNCHANGED_OWNER);
    }

    @Test
    void fragmentedMapTakesSeveralPages() {
        StateScript script = new StateScript(10_000, 0, 0);
        for (int chunk = 0; chunk < 10_000; chunk += 2) {
            moveChunk(script, chunk);
        }
        int[] copy = new int[10_000];

        int end = applyPage(copy, 0, fetchPage(script, createQuery(0)));
        assertThat(end).isLessThan(copy.length);
        applyPage(copy, end, fetchPage(script, createQuery(end)));

        assertThat(copy).isEqualTo(listOwners(script));
    }

    private static void moveChunk(StateScript script, int chunk) {
        long moveId = script.openMove(chunk, (script.state.map.getOwner(chunk) + 1) % 3, "");
        script.commitMove(moveId);
        script.closeMove(moveId);
    }

    private static int[] listOwners(StateScript script) {
        return IntStream.range(0, script.state.map.getSpace().chunkCount())
                .map(script.state.map::getOwner)
                .toArray();
    }

    private static RoutePageQuery.Builder createQuery(int start) {
        return RoutePageQuery.newBuilder()
                .setChunks(ChunkSpace.createRange(start, start + 1))
                .setIsOpenEnded(true);
    }

    private static RoutePage fetchPage(StateScript script, RoutePageQuery.Builder query) {
        return ReplicaQueries.answerQuery(
                        AdminRequest.newBuilder().setRoutePage(query).build(), script.state)
                .getRoutePage();
    }

    /** Returns the chunk at which {@code page} ends. */
    private static int applyPage(int[] owners, int firstChunk, RoutePage page) {
        int start = firstChunk;
        for (int run = 0; run < page.getOwnersCount(); run++) {
            if (page.getOwners(run) != RoutePages.UNCHANGED_OWNER) {
                Arrays.fill(owners, start, start + page.getRunLengths(run), page.getOwners(run));
            }
            start += page.getRunLengths(run);
        }
        return start;
    }
}
