package io.shardfence.cli.support;

import io.shardfence.config.ClusterFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for {@code --cluster}. */
public final class ClusterOption {
    public static final String ENVIRONMENT_VARIABLE = "SHARDFENCE_CLUSTER";
    static final String NAME = "--cluster";

    @Option(names = NAME, paramLabel = "FILE", description = "The cluster file (default: $SHARDFENCE_CLUSTER).")
    private @Nullable Path path;

    public boolean isPresent() {
        return path != null
                || !System.getenv().getOrDefault(ENVIRONMENT_VARIABLE, "").isEmpty();
    }

    public ClusterFile loadClusterFile() {
        if (path != null) {
            return PreloadedClusterFile.loadFile(path);
        }
        String variable = System.getenv().getOrDefault(ENVIRONMENT_VARIABLE, "");
        if (variable.isEmpty()) {
            throw new IllegalArgumentException("no cluster file: pass --cluster FILE or set " + ENVIRONMENT_VARIABLE);
        }
        return PreloadedClusterFile.loadFile(Path.of(variable));
    }

    /** Returns a command line for the user to copy, which names the cluster as this command did. */
    public String formatCommand(String arguments) {
        return "shardfence " + arguments + (path == null ? "" : " --cluster " + Text.quoteForShell(path.toString()));
    }
}
