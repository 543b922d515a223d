package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import javax.net.ssl.SNIServerName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.StandardConstants;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Uses a real socket, because an embedded channel does not behave as the native transport does after a half-close. */
class RespHalfCloseTest {
    /** Far more than a connection may run at once, so that the router has stopped reading when the input ends. */
    private static final int COMMAND_COUNT = 20_000;

    private static final String OK_OR_CANCELLED =
            "\\+OK|-UN.*(\\(cancelled\\)|closed the connection before the reply.*)";

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(new LocalClusterOptions(1, 1, null, layout -> layout.setReplicaCount(1)));

    @Test
    void clientThatClosesItsOutputAfterALongPipelineGetsEveryReply() {
        // If this thread stalls before the half-close, the router takes that for a timeout and cancels the writes.
        TestCluster.waitUntil("a pipeline whose half-close was prompt", () -> {
            List<String> replies = runHalfClosedPipeline();

            assertThat(replies).hasSize(COMMAND_COUNT).allMatch(reply -> reply.matches(OK_OR_CANCELLED));
            return replies.stream().allMatch("+OK"::equals);
        });
    }

    @Test
    void writesThatFollowAReplyAndEndTheInputAreApplied() throws IOException {
        for (int index = 0; index < 10; index++) {
            try (Socket socket = new Socket(
                    cluster.getFirstServer().host(), cluster.getFirstServer().respPort())) {
                socket.getOutputStream().write("SELECT 0\nEXISTS key\n".getBytes(US_ASCII));
                assertThat(socket.getInputStream().readNBytes(9))
                        .asString(US_ASCII)
                        .isEqualTo("+OK\r\n:0\r\n");

                socket.getOutputStream().write("SET key value\nDEL key\n".getBytes(US_ASCII));
                socket.shutdownOutput();

                assertThat(socket.getInputStream()).hasContent("+OK\r\n:1\r\n");
            }
        }
    }

    /** The open connection and the scripts are served by different threads, if the machine has more than two cores. */
    @Test
    void scriptMayWriteAKeyWhoseLastWriteHasJustBeenAnswered() throws IOException {
        try (Socket persistent = new Socket(
                cluster.getFirstServer().host(), cluster.getFirstServer().respPort())) {
            for (int index = 0; index < 300; index++) {
                persistent.getOutputStream().write("SET key first\n".getBytes(US_ASCII));
                assertThat(persistent.getInputStream().readNBytes(5))
                        .asString(US_ASCII)
                        .isEqualTo("+OK\r\n");
                try (Socket script = new Socket(
                        cluster.getFirstServer().host(),
                        cluster.getFirstServer().respPort())) {
                    script.getOutputStream().write("SET key second\n".getBytes(US_ASCII));
                    script.shutdownOutput();

                    assertThat(script.getInputStream()).hasContent("+OK\r\n");
                }
            }
        }
    }

    @Test
    void incompleteLastCommandGetsAnError() throws IOException {
        try (Socket socket = new Socket(
                cluster.getFirstServer().host(), cluster.getFirstServer().respPort())) {
            socket.getOutputStream().write("SET key value".getBytes(US_ASCII));

            socket.shutdownOutput();

            assertThat(socket.getInputStream()).hasContent("-ERR Protocol error: the input ended inside a command");
        }
    }

    @Test
    void tlsClientThatEndsItsOutputGetsEveryReplyOrBeforeVersion13AReset() throws IOException {
        Credentials credentials = cluster.restartWithCredentials().getCredentials();
        try (Socket transport = new Socket(
                cluster.getFirstServer().host(), cluster.getFirstServer().respPort())) {
            Socket socket = sendIncompleteScript(credentials, "TLSv1.3", transport);

            assertThat(socket.getInputStream())
                    .hasContent("+OK\r\n-ERR Protocol error: the input ended inside a command");
        }
        try (Socket transport = new Socket(
                cluster.getFirstServer().host(), cluster.getFirstServer().respPort())) {
            sendIncompleteScript(credentials, "TLSv1.2", transport);

            assertThatThrownBy(transport.getInputStream()::readAllBytes).isInstanceOf(IOException.class);
        }
    }

    /** The engine that supports a half-close would refuse these names, which Docker Compose and Kubernetes use. */
    @Test
    void tlsClientMayNameAHostWithAnUnderscoreOrAFinalDot() throws IOException {
        Credentials credentials = cluster.restartWithCredentials().getCredentials();
        for (String host : List.of("db_1", "db.example.test.")) {
            try (SSLSocket socket = (SSLSocket) credentials
                    .createClientSslContext()
                    .getSocketFactory()
                    .createSocket(
                            cluster.getFirstServer().host(),
                            cluster.getFirstServer().respPort())) {
                SSLParameters parameters = socket.getSSLParameters();
                parameters.setServerNames(
                        List.of(new SNIServerName(StandardConstants.SNI_HOST_NAME, host.getBytes(US_ASCII)) {}));
                socket.setSSLParameters(parameters);

                socket.getOutputStream().write(("AUTH " + credentials.readRespPassword() + "\r\n").getBytes(US_ASCII));

                assertThat(socket.getInputStream().readNBytes(5))
                        .asString(US_ASCII)
                        .isEqualTo("+OK\r\n");
            }
        }
    }

    private List<String> runHalfClosedPipeline() throws IOException {
        try (Socket socket = new Socket(
                cluster.getFirstServer().host(), cluster.getFirstServer().respPort())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream()
                    .write("SET key value\r\n".repeat(COMMAND_COUNT).getBytes(US_ASCII));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), US_ASCII)
                    .lines()
                    .toList();
        }
    }

    /** The last command is incomplete, so it is unanswered at the close_notify however fast the router is. */
    private static Socket sendIncompleteScript(Credentials credentials, String protocol, Socket transport)
            throws IOException {
        transport.setSoTimeout(60_000);
        SSLSocket socket = (SSLSocket) credentials
                .createClientSslContext()
                .getSocketFactory()
                .createSocket(transport, transport.getInetAddress().getHostAddress(), transport.getPort(), false);
        socket.setEnabledProtocols(new String[] {protocol});
        socket.getOutputStream()
                .write(("AUTH " + credentials.readRespPassword() + "\r\nEXISTS other\r\n").getBytes(US_ASCII));
        assertThat(socket.getInputStream().readNBytes(9)).asString(US_ASCII).isEqualTo("+OK\r\n:0\r\n");
        socket.getOutputStream().write("SET key 1\r\nSET key 2".getBytes(US_ASCII));
        socket.shutdownOutput();
        return socket;
    }
}
