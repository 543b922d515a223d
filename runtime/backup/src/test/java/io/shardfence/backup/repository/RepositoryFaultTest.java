package io.shardfence.backup.repository;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.admin.AdminException;
import io.shardfence.api.backup.ParallelTasks;
import io.shardfence.backup.store.ObjectStore;
import io.shardfence.config.DurableFiles;
import io.shardfence.protocol.wire.PendingBackup;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Injects a fault at each store call of a backup, a prune and a restore in turn. S3StoreTest covers the S3 requests of each call. */
class RepositoryFaultTest {
    enum Fault {
        FAIL_BEFORE,
        FAIL_AFTER,
        /** The call takes effect a second time, after all others. */
        REPEAT_LATE,
        UNMOUNT_FOR_ONE_CALL,
        UNMOUNT_FOR_TWO_CALLS,
        UNMOUNT_PERMANENTLY,
        /** The mount returns for every read of the header. */
        UNMOUNT_BETWEEN_HEADER_READS
    }

    @TempDir
    Path directory;

    private Path template;
    private String prunedId;
    private PendingBackup running;
    private List<String> keptChain;

    /** The running backup builds on one that the prune deletes, and a third is garbage. */
    @BeforeEach
    void createTemplate() throws Exception {
        template = directory.resolve("template");
        ModelBackups backups = new ModelBackups(template);
        backups.addBackup(true);
        prunedId = backups.addBackup(true);
        running = backups.uploadBackup(false);
        keptChain = List.of(backups.addBackup(true), backups.addBackup(false));
    }

    @ParameterizedTest
    @EnumSource
    void everyKeptBackupRestoresExactly(Fault fault) throws Exception {
        int callCount = runNight(fault, Integer.MAX_VALUE);
        assertThat(callCount).isGreaterThan(50);
        ParallelTasks.runTasks(IntStream.range(0, callCount).boxed().toList(), callIndex -> {
            try {
                return runNight(fault, callIndex);
            } catch (AssertionError | AdminException e) {
                throw new IllegalStateException(fault + " at call " + callIndex, e);
            }
        });
    }

    /** Returns the number of store calls. */
    private int runNight(Fault fault, int faultIndex) throws IOException, InterruptedException {
        Path runDirectory = Files.createDirectory(directory.resolve("run-" + faultIndex));
        Path root = runDirectory.resolve("repository");
        copyTree(template, root);
        FaultInjector injector =
                new FaultInjector(root, Files.createDirectory(runDirectory.resolve("mount-point")), fault);
        ModelBackups faulty = new ModelBackups(injector.createStore(), root);
        injector.armFault(faultIndex);
        String lastKeptId = keptChain.get(1);
        String addedId = null;
        List<String> deletedIds = List.of();
        try {
            addedId = faulty.addBackup(false);
            deletedIds = faulty.catalog.pruneBackups(2, List.of()).getDeletedList();
            faulty.expectRows(null, append(keptChain, addedId));
            assertThat(deletedIds).hasSize(3);
        } catch (IOException e) {
            assertThat(faultIndex).as("without a fault: %s", e).isLessThan(injector.callCount);
        } catch (AdminException e) {
            // Only a file that went to the mount point is really missing.
            if (addedId != null) {
                assertThat(e).hasMessageContaining("the backups should now be");
            }
            assertThat(faultIndex).as("without a fault: %s", e).isLessThan(injector.callCount);
        }
        injector.repeatCall();

        ModelBackups backups = new ModelBackups(root);
        List<String> ids = backups.catalog.listBackupIds();
        assertThat(ids).contains(lastKeptId).noneMatch(deletedIds::contains);
        if (addedId != null) {
            assertThat(ids).last().isEqualTo(addedId);
        }
        for (String id : ids) {
            int order = id.compareTo(lastKeptId);
            backups.expectRows(id, order < 0 ? List.of(id) : order == 0 ? keptChain : append(keptChain, id));
        }
        String runningId = backups.finishBackup(running);
        backups.expectRows(runningId, List.of(prunedId, runningId));
        DurableFiles.deleteDirectory(runDirectory);
        return injector.callCount;
    }

    private static List<String> append(List<String> ids, String id) {
        return Stream.concat(ids.stream(), Stream.of(id)).toList();
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    private static final class FaultInjector implements InvocationHandler {
        private final ObjectStore mounted;
        private final ObjectStore unmounted;
        private final Fault fault;
        private final List<Callable<?>> repetitions = new ArrayList<>();
        private int faultIndex = Integer.MAX_VALUE;
        int callCount;

        FaultInjector(Path root, Path mountPoint, Fault fault) {
            mounted = ObjectStore.open(ModelBackups.createAccess(root));
            unmounted = ObjectStore.open(ModelBackups.createAccess(mountPoint));
            this.fault = fault;
        }

        ObjectStore createStore() {
            return (ObjectStore)
                    Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, this);
        }

        void armFault(int callIndex) {
            faultIndex = callIndex;
            callCount = 0;
        }

        void repeatCall() throws IOException {
            for (Callable<?> repetition : repetitions) {
                try {
                    repetition.call();
                } catch (Exception e) {
                    throw new IOException(e);
                }
            }
        }

        @Override
        public synchronized Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            int distance = callCount++ - faultIndex;
            boolean isUnmounted = distance >= 0
                    && switch (fault) {
                        case UNMOUNT_FOR_ONE_CALL -> distance < 1;
                        case UNMOUNT_FOR_TWO_CALLS -> distance < 2;
                        case UNMOUNT_PERMANENTLY -> true;
                        case UNMOUNT_BETWEEN_HEADER_READS -> !arguments[0].equals(Repository.HEADER_FILE);
                        default -> false;
                    };
            if (distance == 0 && fault == Fault.FAIL_BEFORE) {
                throw new IOException("injected");
            } else if (distance == 0 && fault == Fault.REPEAT_LATE) {
                repetitions.add(() -> method.invoke(mounted, arguments));
            }
            try {
                Object result = method.invoke(isUnmounted ? unmounted : mounted, arguments);
                if (distance == 0 && fault == Fault.FAIL_AFTER) {
                    throw new IOException("injected");
                }
                return result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        }
    }
}
