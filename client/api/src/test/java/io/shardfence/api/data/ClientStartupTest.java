package io.shardfence.api.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientStartupTest {
    @TempDir
    Path directory;

    /** It needs a JVM of its own, in which no other test has loaded them. The client sends no request, and so opens no connection. */
    @Test
    void connectLoadsTheDescriptorsThatATopologyWithAMapNeeds() throws Exception {
        Path clusterFile = Files.writeString(directory.resolve("cluster.yaml"), """
                version: 1
                cluster_id: startup
                nodes:
                  - {name: c, id: 1, role: coordinator, host: 127.0.0.1, peer_port: 1, http_port: 2, data_directory: c}
                  - {name: s, id: 2, role: server, host: 127.0.0.1, peer_port: 3, http_port: 4, resp_port: 5, data_directory: s}
                chunks: 1
                shards:
                  - {id: 0, replicas: [s]}
                """);
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-verbose:class",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Application.class.getName(),
                        clusterFile.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertThat(output.lines()).anyMatch(line -> line.contains(DescriptorProtos.class.getName() + " source:"));
    }

    static final class Application {
        private Application() {}

        public static void main(String[] arguments) {
            ShardfenceClient.connect(Path.of(arguments[0])).close();
        }
    }
}
