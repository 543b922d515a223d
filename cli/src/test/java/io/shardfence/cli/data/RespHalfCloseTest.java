package io.shardfence.cli.data;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.Credentials;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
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

    /** The last command is incomplete, so it is unanswered at the close_notify however fast the router is. */
    private static final String INCOMPLETE_SCRIPT = "SET key 1\r\nSET key 2";

    /** One tick of the router. A later half-close can cancel the writes: that is known-45, which LateHalfCloseTest shows. */
    private static final Duration MAX_CLOSE_DELAY = Duration.ofMillis(25);

    private static final int MAX_ATTEMPT_COUNT = 100;

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(new LocalClusterOptions(1, 1, null, layout -> layout.setReplicaCount(1)));

    /** @param isPrompt the client has half-closed within MAX_CLOSE_DELAY of its last command */
    private record ScriptResult(boolean isPrompt, String replies) {}

    private interface ScriptAttempt {
        ScriptResult runScript(int attemptIndex) throws IOException;
    }

    @Test
    void clientThatClosesItsOutputAfterALongPipelineGetsEveryReply() throws IOException {
        String command = "SET key value\r\n";

        String replies = runPromptScript(attemptIndex -> {
            try (Socket socket = openSocket()) {
                sendText(socket, command.repeat(COMMAND_COUNT - 1));
                ScriptResult result = finishScript(socket, command);
                assertThat(result.replies().lines())
                        .hasSize(COMMAND_COUNT)
                        .allMatch(reply -> reply.matches(OK_OR_CANCELLED));
                return result;
            }
        });

        assertThat(replies.lines().filter("+OK"::equals).count()).isEqualTo(COMMAND_COUNT);
    }

    @Test
    void writesThatFollowAReplyAndEndTheInputAreApplied() throws IOException {
        for (int index = 0; index < 10; index++) {
            String replies = runPromptScript(attemptIndex -> {
                try (Socket socket = openSocket()) {
                    if (attemptIndex > 0) {
                        // The previous attempt may have had only its DEL cancelled.
                        sendText(socket, "DEL key\n");
                        assertThat(readText(socket, 4)).isIn(":0\r\n", ":1\r\n");
                    }
                    sendText(socket, "SELECT 0\nEXISTS key\n");
                    assertThat(readText(socket, 9)).isEqualTo("+OK\r\n:0\r\n");
                    return finishScript(socket, "SET key value\nDEL key\n");
                }
            });

            assertThat(replies).isEqualTo("+OK\r\n:1\r\n");
        }
    }

    /** The open connection and the scripts are served by different threads, if the machine has more than two cores. */
    @Test
    void scriptMayWriteAKeyWhoseLastWriteHasJustBeenAnswered() throws IOException {
        try (Socket persistent = openSocket()) {
            for (int index = 0; index < 300; index++) {
                String replies = runPromptScript(attemptIndex -> {
                    sendText(persistent, "SET key first\n");
                    assertThat(readText(persistent, 5)).isEqualTo("+OK\r\n");
                    try (Socket script = openSocket()) {
                        return finishScript(script, "SET key second\n");
                    }
                });

                assertThat(replies).isEqualTo("+OK\r\n");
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

        String replies = runPromptScript(attemptIndex -> {
            try (Socket transport = openSocket()) {
                return finishScript(openTlsSession(credentials, "TLSv1.3", transport), INCOMPLETE_SCRIPT);
            }
        });

        assertThat(replies).isEqualTo("+OK\r\n-ERR Protocol error: the input ended inside a command\r\n");
        try (Socket transport = openSocket()) {
            Socket socket = openTlsSession(credentials, "TLSv1.2", transport);
            sendText(socket, INCOMPLETE_SCRIPT);
            socket.shutdownOutput();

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

    /**
     * Returns the replies of the first attempt whose half-close was prompt. Only a stall of this thread causes another attempt, and no
     * reply does.
     */
    private static String runPromptScript(ScriptAttempt attempt) throws IOException {
        for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
            ScriptResult result = attempt.runScript(attemptIndex);
            if (result.isPrompt()) {
                return result.replies();
            }
        }
        throw new AssertionError("none of " + MAX_ATTEMPT_COUNT + " attempts half-closed within " + MAX_CLOSE_DELAY);
    }

    /** Sends {@code lastCommands}, half-closes, and reads all replies. */
    private static ScriptResult finishScript(Socket socket, String lastCommands) throws IOException {
        long startNs = System.nanoTime();
        sendText(socket, lastCommands);
        socket.shutdownOutput();
        boolean isPrompt = System.nanoTime() - startNs < MAX_CLOSE_DELAY.toNanos();
        return new ScriptResult(isPrompt, new String(socket.getInputStream().readAllBytes(), US_ASCII));
    }

    private Socket openSocket() throws IOException {
        Socket socket = new Socket(
                cluster.getFirstServer().host(), cluster.getFirstServer().respPort());
        socket.setSoTimeout(60_000);
        return socket;
    }

    private static Socket openTlsSession(Credentials credentials, String protocol, Socket transport)
            throws IOException {
        SSLSocket socket = (SSLSocket) credentials
                .createClientSslContext()
                .getSocketFactory()
                .createSocket(transport, transport.getInetAddress().getHostAddress(), transport.getPort(), false);
        socket.setEnabledProtocols(new String[] {protocol});
        sendText(socket, "AUTH " + credentials.readRespPassword() + "\r\nEXISTS other\r\n");
        assertThat(readText(socket, 9)).isEqualTo("+OK\r\n:0\r\n");
        return socket;
    }

    private static void sendText(Socket socket, String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(US_ASCII));
    }

    private static String readText(Socket socket, int byteCount) throws IOException {
        return new String(socket.getInputStream().readNBytes(byteCount), US_ASCII);
    }
}
