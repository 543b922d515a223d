package io.shardfence.transfer;

import static io.shardfence.transfer.QueueingModel.BYSTANDER;
import static io.shardfence.transfer.QueueingModel.FOLLOWER;
import static io.shardfence.transfer.QueueingModel.MIB;

import io.shardfence.transfer.QueueingModel.Settings;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Hardware and disturbances for the {@link QueueingModel}. Running this class prints the results of all. */
enum PacingScenario {
    LINK_BOUND(settings -> {}),
    LINK_BOUND_WITHOUT_USERS(settings -> settings.writesPerSecond = 0),
    DISK_BOUND(PacingScenario::limitDisk),
    DISK_BOUND_WITHOUT_USERS(settings -> {
        limitDisk(settings);
        settings.writesPerSecond = 0;
    }),
    DISK_BOUND_WITH_FEW_WRITES(settings -> {
        limitDisk(settings);
        settings.writesPerSecond = 150;
    }),
    DISK_BOUND_WITH_REMOTE_LEADER(settings -> {
        limitDisk(settings);
        settings.leader = BYSTANDER;
    }),
    DISK_BOUND_WITH_SKEWED_CLOCKS(settings -> {
        limitDisk(settings);
        settings.wallClockSkewUs = 700_000;
    }),
    DELAYED_THREADS(settings -> settings.threadDelayUs = 3_000),
    SLOW_DISK(settings -> settings.diskRate = 20 * MIB),
    PROCESSOR_BOUND(settings -> {
        settings.linkRate = 1_000 * MIB;
        settings.processorRate = 150 * MIB;
    }),
    LOW_LATENCY(settings -> {
        settings.linkRate = 1_000 * MIB;
        settings.diskRate = 400 * MIB;
        settings.oneWayDelayUs = 50;
        settings.jitterUs = 50;
        settings.otherDelayUs = 500;
    }),
    SLOW_LINK(settings -> {
        settings.linkRate = 1.25e6;
        settings.writesPerSecond = 100;
    }),
    LONG_LINK(settings -> {
        settings.linkRate = 100 * MIB;
        settings.concurrentFileCount = 16;
        settings.oneWayDelayUs = 100_000;
    }),
    SLOW_AND_LONG_LINK(settings -> {
        settings.linkRate = 1.25e6;
        settings.writesPerSecond = 100;
        settings.oneWayDelayUs = 100_000;
    }),
    /** Only about a fifth of the limit keeps the stalls below 1% of the time. */
    WRITES_STALL_THE_DISK(settings -> settings.stallProbability = 1.25 / (165 * MIB)),
    UNRELATED_STALLS(settings -> {}) {
        @Override
        void disturb(QueueingModel model) {
            model.scheduler.repeat(3_100, () -> model.getNode(FOLLOWER).disk.submitJob(60_000, () -> {}));
        }
    },
    UNRELATED_SLOWDOWN(settings -> {}) {
        @Override
        void disturb(QueueingModel model) {
            model.scheduler.schedule((START_S + 10) * 1_000, () -> model.settings.syncUs = 30_000);
        }
    },
    USERS_ARRIVE_DURING_THE_WORK(settings -> settings.writesPerSecond = 0) {
        @Override
        void disturb(QueueingModel model) {
            model.scheduler.schedule((START_S + 3) * 1_000, () -> model.startWrites(1_000));
        }
    },
    STOP_EVERY_4_SECONDS(PacingScenario::limitDisk) {
        @Override
        void startWork(QueueingModel model) {
            model.startTransfers();
            model.scheduler.repeat(4_000, () -> {
                model.stopTransfers();
                model.scheduler.schedule(100, model::startTransfers);
            });
        }
    };

    private static final long START_S = 10;
    private static final long END_S = 50;
    private static final long WINDOW_S = 5;

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
    private final Consumer<Settings> configuration;

    /** The shares are of the hardware's limit, and the ratios are to the p99 of the same run without transfers. */
    record Result(double share, double firstWindowShare, double p99Ratio, double worstWindowP99Ratio) {}

    PacingScenario(Consumer<Settings> configuration) {
        this.configuration = configuration;
    }

    void disturb(QueueingModel model) {}

    void startWork(QueueingModel model) {
        model.startTransfers();
    }

    Result run(long seed) {
        QueueingModel control = createModel(seed);
        control.scheduler.runFor((END_S - START_S + 1) * 1_000);
        QueueingModel model = createModel(seed);
        startWork(model);
        model.scheduler.runFor(WINDOW_S * 1_000);
        long firstWindowBytes = model.getNode(FOLLOWER).files.writtenByteCount;
        model.scheduler.runFor((END_S - START_S - WINDOW_S) * 1_000);
        double limit = model.settings.getLimit();
        double share = model.getNode(FOLLOWER).files.writtenByteCount / limit / (END_S - START_S);
        double baselineMs = control.computeP99Ms(START_S, END_S);
        double worstMs = LongStream.rangeClosed(START_S, END_S - WINDOW_S)
                .mapToDouble(second -> model.computeP99Ms(second, second + WINDOW_S))
                .max()
                .orElseThrow();
        return new Result(
                share,
                firstWindowBytes / limit / WINDOW_S,
                model.computeP99Ms(START_S, END_S) / baselineMs,
                worstMs / baselineMs);
    }

    public static void main(String[] arguments) {
        for (PacingScenario scenario : values()) {
            System.out.printf("%-30s", scenario);
            LongStream.rangeClosed(1, 3)
                    .parallel()
                    .mapToObj(scenario::run)
                    .forEachOrdered(result -> System.out.printf(
                            " | %3.0f%% %3.0f%% %.2f %.2f",
                            100 * result.share,
                            100 * result.firstWindowShare,
                            result.p99Ratio,
                            result.worstWindowP99Ratio));
            System.out.println();
        }
    }

    private QueueingModel createModel(long seed) {
        Settings settings = new Settings();
        configuration.accept(settings);
        QueueingModel model = new QueueingModel(seed, settings);
        disturb(model);
        model.scheduler.runFor(START_S * 1_000);
        return model;
    }

    private static void limitDisk(Settings settings) {
        settings.linkRate = 1_000 * MIB;
        settings.diskRate = 165 * MIB;
    }
}
