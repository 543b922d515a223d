package io.shardfence.cli.support;

import io.shardfence.config.ClusterFile;
import io.shardfence.config.Credentials;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Loads the cluster file that the arguments appear to name, before they are parsed. See journal/decisions/cli-startup.md. */
public final class PreloadedClusterFile {
    /** A generated file names its credentials within this prefix. */
    private static final int PREFIX_BYTES = 4_096;

    private static @Nullable Future<ClusterFile> pendingFile;

    private PreloadedClusterFile() {}

    public static synchronized void startLoading(List<String> arguments) {
        String name = findFileName(arguments);
        // A pipe can be read only once.
        if (name != null && new File(name).isFile()) {
            pendingFile = startTask(() -> {
                warmUpTlsIfNeeded(name);
                ClusterFile file = ClusterFile.load(Path.of(name));
                Credentials credentials = file.getCredentials();
                if (credentials != null) {
                    var unused = startTask(credentials::createClientSslContext);
                }
                return file;
            });
        }
    }

    /** As {@link ClusterFile#load}. Only the first call can use the preloaded file, because a command may edit it. */
    static synchronized ClusterFile loadFile(Path path) {
        Future<ClusterFile> preloaded = pendingFile;
        pendingFile = null;
        try {
            if (preloaded != null
                    && preloaded.get().path().equals(path.toAbsolutePath().normalize())) {
                return preloaded.get();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException e) {
            // If path is the invalid file, loading it again reports the error.
        }
        return ClusterFile.load(path);
    }

    private static @Nullable String findFileName(List<String> arguments) {
        for (int index = 0; index < arguments.size(); index++) {
            String argument = arguments.get(index);
            if (argument.equals(ClusterOption.NAME) && index + 1 < arguments.size()) {
                return arguments.get(index + 1);
            } else if (argument.startsWith(ClusterOption.NAME + "=")) {
                return argument.substring(ClusterOption.NAME.length() + 1);
            }
        }
        return System.getenv(ClusterOption.ENVIRONMENT_VARIABLE);
    }

    /** Does not wait for the parser, which is slow on a large file. A wrong guess costs only time. */
    private static void warmUpTlsIfNeeded(String fileName) throws IOException {
        try (InputStream input = new FileInputStream(fileName)) {
            if (new String(input.readNBytes(PREFIX_BYTES), StandardCharsets.ISO_8859_1)
                    .contains("credentials_directory")) {
                for (Callable<?> step : TlsWarmUp.STEPS) {
                    var unused = startTask(step);
                }
            }
        }
    }

    private static <T> Future<T> startTask(Callable<T> callable) {
        FutureTask<T> task = new FutureTask<>(callable);
        Thread thread = new Thread(task, "shardfence-preloader");
        thread.setDaemon(true);
        thread.start();
        return task;
    }
}
