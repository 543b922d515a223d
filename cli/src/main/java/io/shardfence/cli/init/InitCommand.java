package io.shardfence.cli.init;

import io.shardfence.cli.support.CliCommand;
import io.shardfence.cli.support.LayoutOptions;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ClusterFileBuilder;
import io.shardfence.config.CredentialsGenerator;
import io.shardfence.config.NodeEntry;
import io.shardfence.protocol.Defaults;
import io.shardfence.protocol.Limits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes the cluster file and the credentials of a cluster on several machines. */
@Command(
        name = "init",
        sortOptions = false,
        description = "Create the cluster file and credentials for a list of hosts.")
public final class InitCommand extends CliCommand {
    private static final String CREDENTIALS_DIRECTORY = "credentials";

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "D",
            description = "The directory for cluster.yaml, credentials/ and ca.key.")
    private Path directory;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST[@ZONE]",
            description = "One server runs on each. Repeat a host to run several on it.")
    private List<String> hosts = new ArrayList<>();

    @Option(
            names = "--hosts-file",
            paramLabel = "FILE",
            description = "As --hosts, with one 'HOST [ZONE]' on each line.")
    private @Nullable Path hostsFile;

    @Option(
            names = "--coordinators",
            paramLabel = "N",
            description = "Coordinators to put on the server hosts (default: 5, or 3 or 1 with too few hosts).")
    private @Nullable Integer coordinatorCount;

    @Option(
            names = "--coordinator-hosts",
            split = ",",
            paramLabel = "HOST[@ZONE]",
            description = "Put the coordinators on these hosts instead.")
    private List<String> coordinatorHosts = new ArrayList<>();

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Shard count (default: 10 for each server, at most 16384).")
    private @Nullable Integer shardCount;

    @Mixin
    private LayoutOptions layout;

    @Option(
            names = "--listen-host",
            paramLabel = "ADDRESS",
            description = "The address that nodes bind, such as 0.0.0.0 (default: each node's host).")
    private @Nullable String listenHost;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "Coordinators use P and P+1, servers P+30 to P+32 (default: ${DEFAULT-VALUE}).")
    private int basePort = 7400;

    @Option(
            names = "--data-root",
            paramLabel = "DIRECTORY",
            description =
                    "The parent of the data directories on each host, absolute or relative to cluster.yaml (default: ${DEFAULT-VALUE}).")
    private String dataRoot = "data";

    @Option(
            names = "--renew-certificates",
            description = "For an existing D: issue new node and client certificates for its present hosts.")
    private boolean renewCertificates;

    @Option(
            names = "--add-ca",
            description = "For an existing D: add a new CA to ca.crt, and replace ca.key with its key.")
    private boolean addsAuthority;

    @Option(names = "--remove-old-ca", description = "For an existing D: keep only the CA of ca.key in ca.crt.")
    private boolean removesOldAuthorities;

    private int changeCredentials(Path path, Consumer<ClusterFile> change, String instructions) {
        ClusterFile file = ClusterFile.load(path);
        change.accept(file);
        printResult(describeCluster(file), () -> instructions);
        return 0;
    }

    @Override
    public Integer call() {
        Path path = directory.resolve("cluster.yaml");
        if (Stream.of(addsAuthority, renewCertificates, removesOldAuthorities)
                        .filter(isSet -> isSet)
                        .count()
                > 1) {
            throw new IllegalArgumentException(
                    "--add-ca, --renew-certificates and --remove-old-ca are separate steps, each followed by `credentials reload`");
        } else if (addsAuthority) {
            return changeCredentials(
                    path,
                    CredentialsGenerator::addAuthority,
                    "Added a CA. Copy ca.crt to the nodes and to every client, and run `credentials reload`. Then run `init --renew-certificates`.");
        } else if (renewCertificates) {
            return changeCredentials(
                    path,
                    CredentialsGenerator::renewCertificates,
                    "Renewed the certificates. Copy node.crt and node.key to the nodes, and run `credentials reload`. Copy client.crt and client.key to the clients that use them.");
        } else if (removesOldAuthorities) {
            return changeCredentials(
                    path,
                    CredentialsGenerator::removeOldAuthorities,
                    "Removed the old CAs. Copy ca.crt to the nodes and to every client, and run `credentials reload`.");
        }
        if (Files.exists(path)) {
            throw new IllegalArgumentException(path + " already exists; choose another --dir");
        }
        ClusterFile file = buildClusterFile(path);
        CredentialsGenerator.createCredentials(file);
        file.save();
        printResult(describeCluster(file), () -> formatInstructions(file));
        // Last, so that the list of nodes does not scroll them away.
        FailureDomains.describeRisks(file).forEach(risk -> printNotice("warning: " + risk));
        return 0;
    }

    private ClusterFile buildClusterFile(Path path) {
        List<Host> serverHosts = new ArrayList<>(hosts.stream().map(Host::parse).toList());
        if (hostsFile != null) {
            serverHosts.addAll(Host.readFile(hostsFile));
        }
        if (serverHosts.isEmpty()) {
            throw new IllegalArgumentException("name at least one host with --hosts or --hosts-file");
        }
        if (coordinatorCount != null && !coordinatorHosts.isEmpty()) {
            throw new IllegalArgumentException("give either --coordinators or --coordinator-hosts, not both");
        }
        ClusterFileBuilder builder = new ClusterFileBuilder(path)
                .setCredentialsDirectory(CREDENTIALS_DIRECTORY)
                .setDataRoot(dataRoot)
                .setListenHost(listenHost)
                .setShardCount(
                        shardCount == null
                                ? Math.min(Limits.MAX_SHARD_COUNT, Defaults.SHARDS_PER_SERVER * serverHosts.size())
                                : shardCount);
        layout.applyTo(builder);
        List<Host> chosenHosts = coordinatorHosts.isEmpty()
                ? NodeLayout.chooseCoordinatorHosts(serverHosts, coordinatorCount)
                : coordinatorHosts.stream().map(Host::parse).toList();
        Host.requireOneSpelling(
                Stream.concat(serverHosts.stream(), chosenHosts.stream()).toList());
        NodeLayout.addNodes(builder, chosenHosts, serverHosts, basePort);
        return builder.build();
    }

    private static Map<String, Object> describeCluster(ClusterFile file) {
        Map<String, Object> result = new LinkedHashMap<>();
        result.put("cluster_file", file.path().toString());
        result.put("cluster_id", file.clusterId());
        result.put("nodes", file.nodes().stream().map(InitCommand::describeNode).toList());
        result.put("warnings", FailureDomains.describeRisks(file));
        return result;
    }

    private static Map<String, @Nullable Object> describeNode(NodeEntry node) {
        Map<String, @Nullable Object> result = new LinkedHashMap<>();
        result.put("name", node.name());
        result.put("role", node.role().toString());
        result.put("host", node.host());
        result.put("zone", node.zone().isEmpty() ? null : node.zone());
        result.put("http", node.formatAddress(node.httpPort()));
        result.put("resp", node.respPort() == 0 ? null : node.formatAddress(node.respPort()));
        return result;
    }

    private static String formatInstructions(ClusterFile file) {
        StringBuilder text = new StringBuilder("Wrote " + file.path() + ", with " + CREDENTIALS_DIRECTORY
                + "/ and " + CredentialsGenerator.CA_KEY + " beside it.\nCopy the cluster file and "
                + CREDENTIALS_DIRECTORY
                + "/ to every host, set SHARDFENCE_CLUSTER to the copy, and run:\n");
        for (NodeEntry node : file.nodes()) {
            text.append("  on ")
                    .append(node.host())
                    .append(": shardfence ")
                    .append(node.role())
                    .append(" --node ")
                    .append(node.name());
            text.append(node.role() == NodeEntry.Role.COORDINATOR ? " --bootstrap\n" : "\n");
        }
        return text.append("Use --bootstrap at the first start only.").toString();
    }
}
