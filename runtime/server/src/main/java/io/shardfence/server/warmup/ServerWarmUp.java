package io.shardfence.server.warmup;

import io.shardfence.protocol.wire.ShardEntry;
import io.shardfence.shard.copy.CopyScheduler;
import io.shardfence.storage.rocks.snapshot.TableWriter;
import io.shardfence.storage.table.DiskTableFiles;
import io.shardfence.transfer.Pacer;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.slf4j.LoggerFactory;

/**
 * Loads and links the classes of a move when a server starts. The event loop would otherwise do that during the first move, while users'
 * writes wait. See journal/decisions/move-latency.md.
 */
public final class ServerWarmUp {
    private static final String CLASS_SUFFIX = ".class";

    /** One class of each jar to search. */
    private static final List<Class<?>> JAR_MEMBERS =
            List.of(ShardEntry.class, CopyScheduler.class, Pacer.class, DiskTableFiles.class);

    private static final Pattern PRELOADED_CLASSES = Pattern.compile("io/shardfence/("
            + "shard/(copy|state|context)/|transfer/|storage/(table|sst|rocks)/|protocol/env/"
            + "|protocol/wire/\\w*(Copy|Table|Export|Stag|Move|Directive|Prepare|Decision|Chunk|Record|Row)"
            + ").*\\.class");

    private ServerWarmUp() {}

    @SuppressWarnings("ThreadPriorityCheck") // On a busy core the event loop runs first.
    public static void startThread() {
        Thread thread = new Thread(ServerWarmUp::loadClasses, "shardfence-warm-up");
        thread.setDaemon(true);
        thread.setPriority(Thread.MIN_PRIORITY);
        thread.start();
    }

    private static void loadClasses() {
        try {
            TableWriter.warmUp();
            for (Class<?> member : JAR_MEMBERS) {
                loadClasses(Path.of(member.getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toURI()));
            }
        } catch (IOException | URISyntaxException | ClassNotFoundException e) {
            LoggerFactory.getLogger(ServerWarmUp.class)
                    .warn("the warm-up failed, so the first move will delay writes for longer", e);
        }
    }

    /** Does nothing for a directory of classes, as in a test. */
    private static void loadClasses(Path jar) throws IOException, ClassNotFoundException {
        if (!Files.isRegularFile(jar)) {
            return;
        }
        try (ZipFile file = new ZipFile(jar.toFile())) {
            for (String path : file.stream().map(ZipEntry::getName).toList()) {
                if (PRELOADED_CLASSES.matcher(path).matches()) {
                    String name = path.substring(0, path.length() - CLASS_SUFFIX.length());
                    // Listing the constructors links the class. Initializing it could deadlock with another thread.
                    var unused = Class.forName(name.replace('/', '.'), false, ServerWarmUp.class.getClassLoader())
                            .getDeclaredConstructors();
                }
            }
        }
    }
}
