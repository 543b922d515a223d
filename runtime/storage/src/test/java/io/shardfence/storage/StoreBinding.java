package io.shardfence.storage;

import io.shardfence.fakes.FakeDisk;
import io.shardfence.fakes.FakeLogStore;
import io.shardfence.fakes.FakeProcess;
import io.shardfence.fakes.FakeScheduler;
import io.shardfence.fakes.FakeStateStore;
import io.shardfence.protocol.env.LogStore;
import io.shardfence.protocol.env.StateStore;
import io.shardfence.storage.rocks.RocksStateStore;
import io.shardfence.storage.rocks.SmallStores;
import io.shardfence.storage.segment.SegmentedLogStore;
import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One implementation of a store, as the contract tests drive it. */
interface StoreBinding<S> extends AutoCloseable {
    /** Crashes the previous store, if any, and recovers a new one from the same disk. */
    S restart();

    void waitUntil(BooleanSupplier condition);

    @Override
    void close();

    static StoreBinding<LogStore> createLogBinding(String name, Path directory) {
        return switch (name) {
            case "fake" -> new Fake<>(FakeLogStore::new);
            default ->
                new Real<>(
                        directory,
                        (path, tasks) -> new SegmentedLogStore(path, tasks, 2_000),
                        store -> ((SegmentedLogStore) store).close());
        };
    }

    static StoreBinding<StateStore> createStateBinding(String name, Path directory) {
        return name.equals("fake")
                ? new Fake<>(FakeStateStore::new)
                : new Real<>(directory, SmallStores::open, store -> ((RocksStateStore) store).close());
    }

    final class Fake<S> implements StoreBinding<S> {
        private final FakeScheduler scheduler = new FakeScheduler(1);
        private final FakeDisk disk = new FakeDisk(scheduler);
        private final BiFunction<FakeDisk, FakeProcess, S> factory;
        private FakeProcess process = scheduler.createProcess();

        Fake(BiFunction<FakeDisk, FakeProcess, S> factory) {
            this.factory = factory;
        }

        @Override
        public S restart() {
            close();
            process = scheduler.createProcess();
            return factory.apply(disk, process);
        }

        @Override
        public void waitUntil(BooleanSupplier condition) {
            scheduler.waitUntil(condition, 60_000);
        }

        @Override
        public void close() {
            process.powerOff();
        }
    }

    final class Real<S> implements StoreBinding<S> {
        private final Path directory;
        private final BiFunction<Path, TaskQueue, S> factory;
        private final Consumer<S> closer;
        private TaskQueue tasks;
        private S store;

        Real(Path directory, BiFunction<Path, TaskQueue, S> factory, Consumer<S> closer) {
            this.directory = directory;
            this.factory = factory;
            this.closer = closer;
        }

        @Override
        public S restart() {
            close();
            tasks = new TaskQueue();
            store = factory.apply(directory, tasks);
            return store;
        }

        @Override
        public void waitUntil(BooleanSupplier condition) {
            tasks.waitUntil(condition);
        }

        @Override
        public void close() {
            if (store != null) {
                closer.accept(store);
                store = null;
            }
        }
    }
}
