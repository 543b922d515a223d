package io.shardfence.cli;

import io.shardfence.cli.support.PreloadedClusterFile;
import io.shardfence.httpapi.AdminRoutes;
import io.shardfence.protocol.wire.AdminRequest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import picocli.CommandLine;

/** Initializes protobuf and JSON, and loads the cluster file, on other cores while picocli parses the arguments. See journal/decisions/cli-startup.md. */
final class Preloader implements CommandLine.IExecutionStrategy {
    private static final Thread THREAD = new Thread(Preloader::encodeSampleCall, "shardfence-preloader");

    static void start(List<String> arguments) {
        THREAD.start();
        // The first service lookup opens every jar, and both protobuf and TLS would wait for that.
        new Thread(() -> ClassLoader.getSystemResource("META-INF/services/absent"), "shardfence-preloader").start();
        PreloadedClusterFile.startLoading(arguments);
    }

    /** Call this before using protobuf: its classes initialize each other cyclically, so two threads could deadlock. */
    static void awaitCompletion() {
        try {
            THREAD.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** This is no lambda, because JDK 17 crashes when it archives a lambda of an interface compiled for Java 5. */
    @Override
    public int execute(CommandLine.ParseResult parseResult) {
        awaitCompletion();
        return new CommandLine.RunLast().execute(parseResult);
    }

    private static void encodeSampleCall() {
        AdminRequest.Builder request = AdminRequest.newBuilder();
        request.getCommandBuilder().getStopBuilder();
        AdminRoutes.encodeRequest(request.build());
        AdminRoutes.decodeReply(
                request.build(),
                "{\"replayed\":false,\"outcome\":{\"status\":\"ok\"}}".getBytes(StandardCharsets.UTF_8));
    }
}
