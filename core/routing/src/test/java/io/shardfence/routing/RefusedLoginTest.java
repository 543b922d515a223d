package io.shardfence.routing;

import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_INVALID;
import static io.shardfence.protocol.wire.ResultCode.RESULT_CODE_OK;
import static io.shardfence.routing.ScriptedCluster.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.client.DataResult;
import io.shardfence.protocol.Users;
import io.shardfence.routing.ScriptedCluster.Sent;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefusedLoginTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void replicaThatLacksTheNewPasswordFailsNoOperation() {
        DataResult result = writeKeyRefusedBy(List.of(4));

        assertThat(result.status()).isEqualTo(DataResult.Status.OK);
        assertThat(cluster.operations).extracting(Sent::node).containsExactly(4, 5);
    }

    @Test
    void wrongPasswordIsADefiniteErrorAfterOneAttemptAtEachReplica() {
        DataResult result = writeKeyRefusedBy(List.of(4, 5, 6));

        assertThat(result.status()).isEqualTo(DataResult.Status.INVALID);
        assertThat(result.reason()).contains(Users.UNKNOWN_PASSWORD_REASON);
        assertThat(cluster.operations).extracting(Sent::node).containsExactly(4, 5, 6);
    }

    private DataResult writeKeyRefusedBy(List<Integer> nodes) {
        cluster.operationListener = sent -> cluster.scheduler.defer(() -> cluster.sendResult(
                sent,
                nodes.contains(sent.node())
                        ? createResult(RESULT_CODE_INVALID).setReason(Users.UNKNOWN_PASSWORD_REASON)
                        : createResult(RESULT_CODE_OK)));
        cluster.writeKey("key");
        return cluster.waitForResult();
    }
}
