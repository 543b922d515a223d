package io.shardfence.cli;

import static io.shardfence.cli.support.ExitCodes.OK;
import static io.shardfence.cli.support.ExitCodes.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.admin.AdminException;
import io.shardfence.api.local.Ports;
import io.shardfence.cli.fixture.CliResult;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.config.ClusterFile;
import io.shardfence.coordinator.move.WaitReasons;
import io.shardfence.protocol.wire.Job;
import io.shardfence.protocol.wire.JobState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * A use of each command that calls the cluster, with the check of its effect. The scenarios run in this order on one cluster, which has one
 * coordinator, one server and two shards. Each makes its own preparations, because a role may have been refused the earlier ones.
 */
final class CommandScenarios {
    static final Set<String> READING_ROLES = Set.of("admin", "operator", "monitor");
    static final Set<String> OPERATING_ROLES = Set.of("admin", "operator");
    static final Set<String> ADMIN_ROLES = Set.of("admin");

    /** Each scenario's command has this id, if it takes one. */
    static String getId(String command) {
        return command.replace(' ', '-');
    }

    /**
     * @param exitCodes those that a permitted role may end with
     * @param isDone judges the cluster, and the results of all runs
     * @param beforeRepetition runs after each unknown outcome
     */
    record Scenario(
            String arguments, Set<Integer> exitCodes, Predicate<List<CliResult>> isDone, Runnable beforeRepetition) {
        Scenario withExitCodes(Integer... codes) {
            return new Scenario(arguments, Set.of(codes), isDone, beforeRepetition);
        }

        Scenario withStepBeforeRepetition(Runnable step) {
            return new Scenario(arguments, exitCodes, isDone, step);
        }
    }

    interface Setup {
        Scenario prepareScenario(CommandScenarios scenarios) throws IOException;
    }

    record Entry(Set<String> permittedRoles, Setup setup) {}

    static final Map<String, Entry> ENTRIES = new LinkedHashMap<>();

    static {
        // Up to this timeout, `status` makes one attempt.
        addQuery("status", "--timeout=5s", "map_version");
        addQuery("jobs", "", "\"jobs\"");
        addQuery("moves", "", "\"moves\"");
        addQuery("chunks", "", "largest");
        addQuery("history", "", "\"next\"");
        addQuery("outcome", "add-caller", "\"id\":\"add-caller\"");
        addQuery("audit", "", "\"id\":\"add-caller\"");
        addQuery("locate", "key", "position");
        addQuery("node list", "", "server-1");
        addQuery("shard list", "", "server-1");
        addQuery("balancer show", "", "max_concurrent_moves");
        addQuery("rules list", "", "\"rules\"");
        addQuery("scrub status", "", "pending_shard_count");
        addQuery("upgrade status", "", "cluster_version");
        addQuery("user list", "", "\"name\":\"caller\"");
        ENTRIES.put("health", new Entry(READING_ROLES, unused -> expectRefusal("", "\"problems\":[{")));
        ENTRIES.put(
                "node can-restart", new Entry(READING_ROLES, unused -> expectRefusal("server-1", "\"problems\":[{")));

        addOperation("step-down", unused -> expectRefusal("", "no other"));
        addOperation("recover", test -> test.expectRecord("recover", "--resume-history"));
        addOperation("repair approve", unused -> expectRefusal("", "no repair"));
        addOperation("repair accept-loss", test -> test.expectRecord("repair accept-loss", "--range=0%..100%"));
        addOperation("upgrade finalize", CommandScenarios::prepareFinalization);
        addOperation("scrub start", test -> test.expectRecord("scrub start", ""));
        addOperation(
                "balancer set",
                test -> expectEffect(
                        "--max-concurrent-moves=7",
                        () -> test.readOutput("balancer show").contains("\"max_concurrent_moves\":7")));
        addOperation("stop", test -> expectEffect("", () -> test.hasHold("stop")));
        addOperation("start", CommandScenarios::prepareStart);
        addOperation("hold-while", CommandScenarios::prepareHoldWhile);

        addOperation("import", CommandScenarios::prepareImport);
        addOperation("export", test -> test.prepareRowOutput("exported", ""));
        addOperation("salvage", CommandScenarios::prepareSalvage);
        addOperation("snapshot", CommandScenarios::prepareSnapshot);
        addOperation("backup", CommandScenarios::prepareBackup);
        addOperation("verify", test -> test.prepareRepositoryJob("verify", ""));
        addOperation("backup merge", test -> test.prepareRepositoryJob("backup merge", "--all"));
        addOperation("backup prune", test -> test.prepareRepositoryJob("backup prune", "--keep=1"));
        addOperation("restore", CommandScenarios::prepareRestore);
        addOperation(
                "backup schedule",
                test -> expectEffect(
                        test.getRepositoryOption() + " --unencrypted --every=1d",
                        () -> test.admin.getStatus().hasBackupSchedule()));

        addOperation("job pause", test -> test.prepareJobChange("", CommandScenarios::isPausedByOperator));
        addOperation("job resume", CommandScenarios::prepareResume);
        addOperation(
                "job throttle",
                test -> test.prepareJobChange("--max-concurrent-moves=3", job -> job.getMaxConcurrentMoves() == 3));
        addOperation("abort", test -> test.prepareJobChange("", job -> job.getState() == JobState.JOB_STATE_ABORTED));
        addOperation(
                "reshard", test -> expectEffect("--range=0%..100% --to=1 --wait", () -> test.hasCommitted("reshard")));
        addOperation("rules remove", CommandScenarios::prepareRuleRemoval);
        addOperation("drain", test -> expectEffect("1 --wait", () -> test.hasCommitted("drain")));
        addOperation(
                "shard add",
                test -> expectEffect("", () -> test.admin.getShards().getShardsCount() == 3));

        addAdministration("credentials reload", unused -> expectOutput("", "certificate_expiry_time_us"));
        addAdministration(
                "credentials retire",
                test -> expectEffect(
                        "resp.password", () -> test.admin.getUsers().getRetiredFilesCount() == 1));
        addAdministration("user add", test -> test.expectNewPassword("user add", "added --role=monitor"));
        addAdministration("user rotate", test -> test.expectNewPassword("user rotate", test.addUser("rotated")));
        addAdministration(
                "user remove",
                test -> expectEffect(
                        test.addUser("removed"),
                        () -> !test.readOutput("user list").contains("removed")));

        // The added servers never start, so these come last.
        addOperation("node maintenance", test -> test.expectRecord("node maintenance", "server-1 --end"));
        addOperation("node add", test -> expectEffect("added" + createAddressOptions(), () -> test.isMember("added")));
        addOperation(
                "node replace",
                test -> expectEffect(
                        test.addServer("old") + " new" + createAddressOptions(),
                        () -> test.isMember("new") && !test.isMember("old")));
        addOperation("node remove", test -> expectEffect(test.addServer("leaving"), () -> !test.isMember("leaving")));
    }

    private final TestCluster cluster;
    private final AdminClient admin;
    private final Path directory;
    private int preparationCount;

    CommandScenarios(TestCluster cluster, AdminClient admin, Path directory) {
        this.cluster = cluster;
        this.admin = admin;
        this.directory = directory;
    }

    private static void addQuery(String command, String arguments, String expectedText) {
        ENTRIES.put(command, new Entry(READING_ROLES, unused -> expectOutput(arguments, expectedText)));
    }

    private static void addOperation(String command, Setup setup) {
        ENTRIES.put(command, new Entry(OPERATING_ROLES, setup));
    }

    private static void addAdministration(String command, Setup setup) {
        ENTRIES.put(command, new Entry(ADMIN_ROLES, setup));
    }

    private static Scenario expectEffect(String arguments, BooleanSupplier isDone) {
        return new Scenario(arguments, Set.of(OK), unused -> isDone.getAsBoolean(), () -> {});
    }

    private static Scenario expectOutput(String arguments, String expectedText) {
        return new Scenario(
                arguments, Set.of(OK), runs -> runs.get(runs.size() - 1).out().contains(expectedText), () -> {});
    }

    /** For a command whose precondition this cluster does not meet. */
    private static Scenario expectRefusal(String arguments, String expectedCause) {
        return expectOutput(arguments, expectedCause).withExitCodes(REFUSED);
    }

    /** For a command that changes nothing else in this cluster. */
    private Scenario expectRecord(String command, String arguments) {
        return expectEffect(arguments, () -> isRecordedAsOk(command));
    }

    /** Each run generates a password, so a repetition conflicts with the recorded run, whose output has the valid one. */
    private Scenario expectNewPassword(String command, String arguments) {
        Predicate<List<CliResult>> isDone = runs -> {
            if (!isRecordedAsOk(command)) {
                return false;
            }
            CliResult last = runs.get(runs.size() - 1);
            TestCluster.waitUntil(
                    "a printed password is valid",
                    () -> runs.stream()
                            .flatMap(run -> run.parseJson().findValuesAsText("password").stream())
                            .anyMatch(this::acceptsPassword));
            return last.exitCode() == OK || last.out().contains("id_conflict");
        };
        return new Scenario(arguments, Set.of(OK, REFUSED), isDone, () -> {});
    }

    /** On a slow machine, the server can count as silent at that moment. */
    private Scenario prepareFinalization() {
        Predicate<List<CliResult>> isTrue = runs -> {
            CliResult last = runs.get(runs.size() - 1);
            return isRecordedAsOk("upgrade finalize")
                    ? last.exitCode() == OK
                    : last.out().contains("a silent node");
        };
        return new Scenario("", Set.of(OK, REFUSED), isTrue, () -> {});
    }

    private Scenario prepareStart() {
        runCommand("stop --id=released --hold=named");
        return expectEffect("--stop-id=released", () -> !hasHold("released"));
    }

    private Scenario prepareHoldWhile() {
        Path file = directory.resolve("touched");
        // A run whose start is lost tells the operator to release its hold.
        return expectEffect(
                        "-- touch " + file,
                        () -> Files.exists(file) && admin.getStatus().getHoldsCount() == 0)
                .withStepBeforeRepetition(this::releaseHolds);
    }

    private Scenario prepareImport() throws IOException {
        Path file = Files.writeString(directory.resolve("input"), "{\"key\":\"imported\",\"value\":\"1\"}\n");
        return expectEffect(file.toString(), () -> hasRow("imported"));
    }

    private Scenario prepareRowOutput(String name, String arguments) throws IOException {
        writeRow(name);
        Path file = directory.resolve(name);
        return expectEffect(arguments + " --output=" + file, () -> file.toFile().length() > 0);
    }

    private Scenario prepareSalvage() throws IOException {
        return prepareRowOutput("salvaged", "--shard=" + locateUnderHold("salvaged"));
    }

    private Scenario prepareSnapshot() throws IOException {
        return prepareRowOutput("snapshot", "--shard=" + locateUnderHold("snapshot"));
    }

    private Scenario prepareBackup() throws IOException {
        takeBackup();
        return expectEffect(
                getRepositoryOption() + " --unencrypted",
                () -> hasCommitted("backup")
                        && runCommand("backup list " + getRepositoryOption())
                                        .parseJson()
                                        .get("backups")
                                        .size()
                                == 2);
    }

    private Scenario prepareRepositoryJob(String command, String arguments) throws IOException {
        takeBackup();
        return expectEffect(getRepositoryOption() + " " + arguments, () -> hasCommitted(getId(command)));
    }

    private Scenario prepareRestore() throws IOException {
        takeBackup();
        String rows = exportRows();
        Path deletes =
                Files.writeString(directory.resolve("deletes"), rows.replace("\"value\":\"1\"", "\"deleted\":true"));
        runCommand("import --overwrite " + deletes);
        // RepeatedRestoreTest has the repetition that the end of the earlier job overtakes.
        return expectEffect(getRepositoryOption(), () -> exportRows().equals(rows))
                .withStepBeforeRepetition(this::awaitJobs);
    }

    /** The hold keeps the job from ending. */
    private Scenario prepareJobChange(String arguments, Predicate<Job> isChanged) {
        String job = "held-" + ++preparationCount;
        runCommand("stop");
        runCommand("reshard --range=0%..100% --to=1 --id=" + job);
        return expectEffect(job + " " + arguments, () -> isChanged.test(admin.getJob(job)));
    }

    private static boolean isPausedByOperator(Job job) {
        return job.getWaitingFor().equals(WaitReasons.OPERATOR);
    }

    private Scenario prepareResume() {
        Scenario scenario = prepareJobChange("", job -> !isPausedByOperator(job));
        runCommand("job pause " + scenario.arguments());
        return scenario;
    }

    private Scenario prepareRuleRemoval() {
        runCommand("reshard --range=0%..100% --to=0 --id=rule --wait");
        return expectEffect("rule", () -> admin.getRules().getRulesCount() == 0);
    }

    /** Ends the schedule, reshards and holds that a scenario has left. */
    void cleanUp() {
        if (admin.getStatus().hasBackupSchedule()) {
            runCommand("backup schedule --off");
            awaitJobs();
        }
        admin.getStatus().getActiveJobsList().stream()
                .filter(job -> job.getId().startsWith("held-"))
                .forEach(job -> runCommand("abort " + job.getId()));
        releaseHolds();
    }

    private void releaseHolds() {
        admin.getStatus()
                .getHoldsList()
                .forEach(hold -> admin.releaseStop("end-" + hold.getStopId(), hold.getStopId()));
    }

    private void awaitJobs() {
        TestCluster.waitUntil("the jobs end", () -> admin.getStatus().getActiveJobsCount() == 0);
    }

    private int locateUnderHold(String key) {
        runCommand("stop");
        return runCommand("locate " + key).parseJson().get("owner").asInt();
    }

    private void takeBackup() throws IOException {
        writeRow("row-" + ++preparationCount);
        runCommand("backup --unencrypted " + getRepositoryOption());
    }

    private void writeRow(String key) throws IOException {
        runCommand(
                "import " + Files.writeString(directory.resolve("row"), "{\"key\":\"" + key + "\",\"value\":\"1\"}\n"));
    }

    private String addUser(String name) {
        runCommand("user add --role=monitor " + name);
        return name;
    }

    private String addServer(String name) {
        runCommand("node add " + name + createAddressOptions());
        return name;
    }

    private static String createAddressOptions() {
        int port = Ports.findFreeRange(3);
        return " --host=127.0.0.1 --peer-port=" + port + " --http-port=" + (port + 1) + " --resp-port=" + (port + 2);
    }

    private String getRepositoryOption() {
        return "--repository=" + directory.resolve("repository");
    }

    private boolean hasRow(String key) {
        return exportRows().contains("\"" + key + "\"");
    }

    private String exportRows() {
        return readOutput("export --output=-");
    }

    private boolean hasHold(String stopId) {
        return admin.getStatus().getHoldsList().stream()
                .anyMatch(hold -> hold.getStopId().equals(stopId));
    }

    private boolean hasCommitted(String jobId) {
        return admin.getJobs("").getJobsList().stream()
                .anyMatch(job -> job.getId().equals(jobId) && job.getState() == JobState.JOB_STATE_COMMITTED);
    }

    private boolean isRecordedAsOk(String command) {
        return cluster.runCli("outcome", getId(command), "--timeout=2m").out().startsWith("ok");
    }

    /** Returns whether both the cluster and its file list the node, and not as leaving. */
    private boolean isMember(String name) {
        ClusterFile file = ClusterFile.load(cluster.getLocalCluster().getClusterFilePath());
        boolean isInFile = file.nodes().stream().anyMatch(node -> node.name().equals(name))
                && !file.leavingNames().contains(name);
        boolean isInCluster = admin.getShards().getNodesList().stream()
                .anyMatch(node -> node.getName().equals(name) && !node.getLeaving());
        assertThat(isInFile).as("the cluster file lists %s", name).isEqualTo(isInCluster);
        return isInCluster;
    }

    private boolean acceptsPassword(String password) {
        try (AdminClient user =
                AdminClient.connect(ClusterFile.load(cluster.getLocalCluster().getClusterFilePath()), password)) {
            user.getStatus();
            return true;
        } catch (AdminException e) {
            return false;
        }
    }

    private String readOutput(String command) {
        return runCommand(command).out();
    }

    /** Runs it with the operator's token and without faults. */
    private CliResult runCommand(String command) {
        String timeout = command.startsWith("backup list") ? "" : " --timeout=2m";
        return cluster.runCli((command + " --json" + timeout).split(" +")).expectExitCode(OK);
    }
}
