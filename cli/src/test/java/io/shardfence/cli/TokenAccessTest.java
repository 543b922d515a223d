package io.shardfence.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The CLI over HTTPS, with each kind of token. */
class TokenAccessTest {
    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(1).setReplicaCount(1)));

    @Test
    void tokenDecidesWhichCommandsSucceed() throws IOException {
        Path operatorToken = cluster.restartWithCredentials().getCredentials().getFile(Credentials.OPERATOR_TOKEN);

        cluster.runCli("stop").expectExitCode(0);

        Files.delete(operatorToken);
        assertThat(cluster.runCli("start").expectExitCode(3).err()).contains("needs the operator token");
        assertThat(cluster.runCli("status").expectExitCode(0).out()).contains("Holds:    1");

        Files.writeString(operatorToken, "not-the-token-of-this-cluster");
        assertThat(cluster.runCli("status").expectExitCode(3).err()).contains("a token of this cluster");
        assertThat(cluster.runCli("stop").expectExitCode(3).err()).contains("a token of this cluster");
        assertThat(cluster.runCli("recover").expectExitCode(3).err()).contains("a token of this cluster");
    }

    @Test
    void tokenThatIsRefusedAfterAJobHasBegunGivesAnUnknownOutcome() throws Exception {
        ClusterFile file = cluster.restartWithCredentials();
        cluster.runCli("stop").expectExitCode(0);
        CompletableFuture<CliResult> reshard = CompletableFuture.supplyAsync(() -> cluster.runCli(
                "reshard", "--id", "job", "--range", "0%..100%", "--to", "0", "--wait", "--timeout", "2m"));
        TestCluster.waitUntil(
                "the job has begun", () -> cluster.runCli("jobs", "job").exitCode() == 0);

        Files.writeString(file.getCredentials().getFile(Credentials.OPERATOR_TOKEN), "the-next-token-of-this-cluster");
        cluster.getLocalCluster().killNodes();
        cluster.startNodesFromShell("true").expectExitCode(0);

        assertThat(reshard.get().expectExitCode(75).err()).contains("a token of this cluster");
    }
}
