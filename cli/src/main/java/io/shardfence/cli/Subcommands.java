package io.shardfence.cli;

import io.shardfence.cli.support.CommandGroup;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;

/** The top-level commands, in the order of the help. */
final class Subcommands {
    /** Names instead of class literals, so that running one command loads neither the others nor their jars. */
    private static final Map<String, String> CLASS_NAMES = new LinkedHashMap<>();

    static {
        CLASS_NAMES.put("demo", "io.shardfence.bench.DemoCommand");
        CLASS_NAMES.put("local", "io.shardfence.cli.local.LocalCommand");
        CLASS_NAMES.put("init", "io.shardfence.cli.init.InitCommand");
        CLASS_NAMES.put("coordinator", "io.shardfence.cli.local.RunNodeCommand$Coordinator");
        CLASS_NAMES.put("server", "io.shardfence.cli.local.RunNodeCommand$Server");
        CLASS_NAMES.put("stop", "io.shardfence.cli.hold.StopCommand");
        CLASS_NAMES.put("start", "io.shardfence.cli.hold.StartCommand");
        CLASS_NAMES.put("hold-while", "io.shardfence.cli.hold.HoldWhileCommand");
        CLASS_NAMES.put("reshard", "io.shardfence.cli.job.ReshardCommand");
        CLASS_NAMES.put("drain", "io.shardfence.cli.job.DrainCommand");
        CLASS_NAMES.put("abort", "io.shardfence.cli.job.AbortCommand");
        CLASS_NAMES.put("job", "io.shardfence.cli.job.JobCommand");
        CLASS_NAMES.put("balancer", "io.shardfence.cli.balancer.BalancerCommand");
        CLASS_NAMES.put("rules", "io.shardfence.cli.balancer.RulesCommand");
        CLASS_NAMES.put("status", "io.shardfence.cli.query.StatusCommand");
        CLASS_NAMES.put("health", "io.shardfence.cli.query.HealthCommand");
        CLASS_NAMES.put("jobs", "io.shardfence.cli.job.JobsCommand");
        CLASS_NAMES.put("moves", "io.shardfence.cli.query.MovesCommand");
        CLASS_NAMES.put("chunks", "io.shardfence.cli.query.ChunksCommand");
        CLASS_NAMES.put("history", "io.shardfence.cli.query.HistoryCommand");
        CLASS_NAMES.put("outcome", "io.shardfence.cli.query.OutcomeCommand");
        CLASS_NAMES.put("audit", "io.shardfence.cli.query.AuditCommand");
        CLASS_NAMES.put("locate", "io.shardfence.cli.query.LocateCommand");
        CLASS_NAMES.put("snapshot", "io.shardfence.cli.backup.SnapshotCommand");
        CLASS_NAMES.put("backup", "io.shardfence.cli.backup.BackupCommand");
        CLASS_NAMES.put("verify", "io.shardfence.cli.backup.VerifyCommand");
        CLASS_NAMES.put("restore", "io.shardfence.cli.backup.RestoreCommand");
        CLASS_NAMES.put("export", "io.shardfence.cli.backup.ExportCommand");
        CLASS_NAMES.put("import", "io.shardfence.cli.backup.ImportCommand");
        CLASS_NAMES.put("node", "io.shardfence.cli.membership.NodeCommand");
        CLASS_NAMES.put("shard", "io.shardfence.cli.membership.ShardCommand");
        CLASS_NAMES.put("repair", "io.shardfence.cli.membership.RepairCommand");
        CLASS_NAMES.put("scrub", "io.shardfence.cli.membership.ScrubCommand");
        CLASS_NAMES.put("upgrade", "io.shardfence.cli.membership.UpgradeCommand");
        CLASS_NAMES.put("user", "io.shardfence.cli.user.UserCommand");
        CLASS_NAMES.put("credentials", "io.shardfence.cli.user.CredentialsCommand");
        CLASS_NAMES.put("salvage", "io.shardfence.cli.backup.SalvageCommand");
        CLASS_NAMES.put("step-down", "io.shardfence.cli.membership.StepDownCommand");
        CLASS_NAMES.put("recover", "io.shardfence.cli.membership.RecoverCommand");
        CLASS_NAMES.put("model", "io.shardfence.model.ModelCommand");
        CLASS_NAMES.put("simulate", "io.shardfence.simulator.campaign.SimulateCommand");
        CLASS_NAMES.put("bench", "io.shardfence.bench.BenchCommand");
        CLASS_NAMES.put("completion", "io.shardfence.cli.CompletionCommand");
    }

    private Subcommands() {}

    /** Returns null if no command has that name. */
    static @Nullable Object createCommand(String name) {
        String className = CLASS_NAMES.get(name);
        try {
            return className == null ? null : CommandLine.defaultFactory().create(Class.forName(className));
        } catch (Exception e) {
            throw new IllegalStateException("cannot instantiate command " + name, e);
        }
    }

    static CommandLine createRoot() {
        CommandLine root = new CommandLine(new Root());
        CLASS_NAMES.keySet().forEach(name -> root.addSubcommand(name, createCommand(name)));
        return root;
    }

    @Command(
            name = "shardfence",
            description = "A sharded key-value store whose rebalancing stops and aborts with a true answer.",
            versionProvider = Root.class,
            footerHeading = "%nExit codes:%n",
            footer = "  0 ok, 1 failed, 2 invalid input, 3 refused, 4 the stop was released, 75 unknown (retry the id)")
    static final class Root extends CommandGroup implements IVersionProvider {
        @SuppressWarnings("UnusedVariable")
        @Option(names = "--version", versionHelp = true, description = "Show the version.")
        private boolean version;

        @Override
        public String[] getVersion() {
            return new String[] {"shardfence " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
