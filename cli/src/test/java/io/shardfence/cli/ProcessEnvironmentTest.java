package io.shardfence.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.FaultyDisk;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.fixture.Tools;
import io.shardfence.config.NodeEntry;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

@Timeout(300)
class ProcessEnvironmentTest {
    private static final int DESCRIPTOR_LIMIT = 1_024;

    @RegisterExtension
    final TestCluster cluster = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setShardCount(1).setReplicaCount(1)));

    @Test
    void serverRunsInALocaleWithADecimalComma() throws Exception {
        Path locale = cluster.getDirectory().resolve("de_DE.UTF-8");
        Tools.runProgram("compile-locale", List.of("-i", "de_DE", "-f", "UTF-8", locale.toString()), "");

        restartServer("export LOCPATH=$PWD LC_ALL=de_DE.UTF-8").expectExitCode(0);

        try (Jedis jedis = connectJedis()) {
            writeRowsToNewFiles(jedis);
        }
    }

    @Test
    void serverWithoutEpollRefusesToStart() throws Exception {
        CliResult result = restartServer("export SHARDFENCE_NODE_OPTS=-Dio.netty.native.workdir=/proc");

        assertThat(result.err()).contains("exited with code 2", "cannot load the epoll library");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void migrationWithoutDirectIoLeavesTheDirectoryToTheOldRelease(int formatVersion) throws Exception {
        cluster.killNode("server-1");
        Path identityFile = cluster.getDirectory().resolve("data/server-1/identity.properties");
        String identity = Files.readString(identityFile)
                .replaceFirst("checksum=.*\nformat_version=.*", "format_version=" + formatVersion);
        Files.writeString(identityFile, identity);
        FaultyDisk disk = new FaultyDisk(cluster);
        disk.refuseDirectIo();

        assertThat(disk.startNodes().err()).contains("is unchanged at format_version " + formatVersion, "direct I/O");
        assertThat(identityFile).hasContent(identity);
    }

    /** The JVM's own exit, with 143, could block for ever beside a compaction. */
    @Test
    void sigtermWhileTheStoresOpenEndsTheServerWithZero() throws Exception {
        cluster.killNode("server-1");
        FaultyDisk disk = new FaultyDisk(cluster);
        disk.slowSyncs();
        Path storeLog = cluster.getDataDirectory("server-1").resolve("state/LOG");
        Files.delete(storeLog);

        Process server = disk.startServer("server-1");
        try {
            TestCluster.waitUntil("the state store begins to open", () -> Files.exists(storeLog));
            server.destroy();

            assertThat(server.waitFor()).isZero();
        } finally {
            server.destroyForcibly();
        }
    }

    @Test
    void serverWithTooFewDescriptorsRefusesToStart() throws Exception {
        assertThat(restartServer("ulimit -n 512").err()).contains("the file descriptor limit is 512");
    }

    @Test
    void idleConnectionsPastTheDescriptorLimitCostOnlyConnections() throws Exception {
        restartServer("ulimit -n " + DESCRIPTOR_LIMIT).expectExitCode(0);
        NodeEntry server = cluster.getFirstServer();
        List<Socket> idleSockets = new ArrayList<>();

        try (Jedis jedis = connectJedis();
                ShardfenceClient client =
                        ShardfenceClient.connect(cluster.getLocalCluster().getClusterFile(), Duration.ofMinutes(1))) {
            jedis.ping();
            for (int port : server.getPorts()) {
                for (int index = 0; index < DESCRIPTOR_LIMIT; index++) {
                    idleSockets.add(new Socket(server.host(), port));
                }
            }

            try (Socket refused = new Socket(server.host(), server.respPort())) {
                assertThat(refused.getInputStream()).asString(UTF_8).contains("max number of clients", "descriptor");
            }
            assertThatThrownBy(client.get(new byte[1])::join).hasMessageContaining("descriptor limit");
            writeRowsToNewFiles(jedis);
            cluster.killNode("coordinator-1");
            cluster.getLocalCluster().startNode("coordinator-1");
            TestCluster.waitUntil(
                    "the server reaches the restarted coordinator",
                    () -> cluster.sendGet(server.name(), "/v1/status").status() == 200);
        } finally {
            for (Socket socket : idleSockets) {
                socket.close();
            }
        }
    }

    private Jedis connectJedis() {
        return new Jedis(
                cluster.getFirstServer().host(), cluster.getFirstServer().respPort(), 60_000);
    }

    /** Writes more than a log segment and a memtable hold. */
    private static void writeRowsToNewFiles(Jedis jedis) {
        byte[] value = new byte[1 << 20];
        new Random(1).nextBytes(value);
        for (int index = 0; index < 100; index++) {
            assertThat(jedis.set(new byte[] {(byte) index}, value)).isEqualTo("OK");
        }
    }

    private CliResult restartServer(String setupScript) throws Exception {
        cluster.killNode("server-1");
        return cluster.startNodesFromShell(setupScript);
    }
}
