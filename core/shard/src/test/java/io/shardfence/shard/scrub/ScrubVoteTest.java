package io.shardfence.shard.scrub;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.protocol.wire.ScrubDigest;
import io.shardfence.protocol.wire.ScrubMessage;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScrubVoteTest {
    /** The first three arguments have one character for each node. A capital is a digest with a damaged row. */
    @ParameterizedTest
    @CsvSource({
        "aab,123,yyy,[2]",
        "aab,121,yyy,[2]",
        "aab,113,yyy,[]",
        "aab,123,yyn,[]",
        "aab,123,nyy,[]",
        "abc,123,yyy,[]",
        "aBB,123,yyy,'[1, 2]'",
        "aaB,113,yyy,[2]",
        "abC,123,yyy,[]",
        "aaB,123,nyy,[2]",
        "AAA,123,yyy,[]",
        "aaabb,12345,yyyyy,'[3, 4]'",
        "aaabb,11345,yyyyy,[]"
    })
    void onlyIndependentReplicasWithSavedRowsOutvote(
            String hashes, String origins, String saved, String expectedNodes) {
        Map<Integer, ScrubMessage> answers = new TreeMap<>();
        for (int node = 0; node < hashes.length(); node++) {
            answers.put(
                    node,
                    ScrubMessage.newBuilder()
                            .setDigest(ScrubDigest.newBuilder()
                                    .setHash(hashes.charAt(node))
                                    .setDamagedRowCount(Character.isUpperCase(hashes.charAt(node)) ? 1 : 0))
                            .setOriginNode(origins.charAt(node))
                            .setSavedRows(saved.charAt(node) == 'y')
                            .build());
        }

        assertThat(new ScrubVote(answers).listOutvotedNodes()).hasToString(expectedNodes);
    }
}
