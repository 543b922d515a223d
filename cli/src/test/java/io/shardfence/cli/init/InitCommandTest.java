package io.shardfence.cli.init;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.shardfence.cli.fixture.Cli;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.Credentials;
import io.shardfence.config.NodeEntry;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class InitCommandTest {
    private final StringWriter output = new StringWriter();

    @TempDir
    private Path directory;

    @Test
    void spreadsCoordinatorsAndReplicasOverZones() throws IOException {
        Path hostsFile = Files.writeString(
                directory.resolve("hosts"), "\uFEFF# racks\r\na1 a\r\na2\ta\r\n\r\nb1@b\r\nb2 b # new\r\nc1 c\r\nc2 c");
        ClusterFile file = runInit("--hosts-file", hostsFile.toString());
        assertThat(file.getNodes(NodeEntry.Role.COORDINATOR))
                .extracting(NodeEntry::host)
                .containsExactly("a1", "b1", "c1", "a2", "b2");
        assertThat(file.shards())
                .hasSize(60)
                .allSatisfy(shard -> assertThat(shard.replicas())
                        .extracting(name -> file.getNode(name).zone())
                        .containsExactlyInAnyOrder("a", "b", "c"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HOST ZONE\na x\nb y\nc z\n",
                "host zone_name\na x\nb y\nc z\n",
                "Host Zone\n---- ----\na x\nb y\nc z\n",
                "fqdn\na x\nb y\nc z\n",
                "hostname datacenter\na x\nb y\nc z\n",
                "# inventory\nHostname\tAvailability Zone\na\tx\nb\ty\nc\tz\n",
                "\"host\",\"zone\"\r\n\"a\",\"x\"\r\n\"b\",\"y\"\r\n\"c\",\"z\"\r\n,\r\n",
                "host;zone;\na; x;\nb; y;\nc; z;\n"
            })
    void headerOfAHostsFileIsNotAHost(String text) throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), text);

        assertThat(runInit("--hosts-file", hostsFile.toString()).getNodes(NodeEntry.Role.SERVER))
                .extracting(node -> node.host() + "@" + node.zone())
                .containsExactly("a@x", "b@y", "c@z");
    }

    @Test
    void ambiguousHostsFileIsRefused() throws IOException {
        Path titled = Files.writeString(directory.resolve("titled"), "Our servers\nHOST ZONE\na x\nb y\nc z\n");
        Path pairs = Files.writeString(directory.resolve("pairs"), "a,b\nc,d\ne,f\n");

        assertThatThrownBy(() -> runInit("--hosts-file", titled.toString())).hasMessageContaining("line 2: the header");
        assertThatThrownBy(() -> runInit("--hosts-file", pairs.toString()))
                .hasMessageContaining("line 1: 'a,b' may be");
    }

    @ParameterizedTest
    @CsvSource({
        "Server|a|b|c, may be a header",
        "instance az|a x|b y|c z, may be a header",
        "PrivateIpAddress AvailabilityZone|a x|b y|c z, may be a header",
        "Server list|a x|b y|c z, may be a header",
        "Rechner Standort|db1 x|db2 y|db3 z, may be a header",
        "k8s-node zone|db1 x|db2 y|db3 z, may be a header",
        "node.name zone|db1 x|db2 y|db3 z, may be a header",
        "ec2 az|a x|b y|c z, may be a header",
        "rack host|x a|y b|z c, the columns must be HOST and then ZONE",
        "db1.x|db1.x.|db2.x, differ only in case or a final dot",
        "DB1|db1|db2, hosts 'DB1' and 'db1' differ only in case",
        "a Zone-A|b zone-a|c zone-b, zones 'Zone-A' and 'zone-a' differ only in case"
    })
    void hostsFileThatWouldMiscountFailureDomainsIsRefused(String lines, String expected) throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), lines.replace('|', '\n'));

        assertThatThrownBy(() -> runInit("--hosts-file", hostsFile.toString())).hasMessageContaining(expected);
    }

    @Test
    void firstZoneThatAnotherHostSharesIsNoTitle() throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "db1 dc\ndb2 dc\ndb3 cloud\n");

        assertThat(Host.readFile(hostsFile)).extracting(Host::name).containsExactly("db1", "db2", "db3");
    }

    @Test
    void zoneThatHoldsAMajorityIsNamed() {
        String twoZones = Cli.runCommand("init", "--hosts=a@x,b@x,c@x,d@y,e@y,f@y", "--dir=" + directory.resolve("two"))
                .expectExitCode(0)
                .err();
        String threeZones = Cli.runCommand("init", "--hosts=a@x,b@y,c@z", "--dir=" + directory.resolve("three"))
                .expectExitCode(0)
                .err();

        assertThat(twoZones)
                .contains("zone x has 3 of 5 coordinators", "60 of 60 shards have no majority without one zone");
        assertThat(threeZones).isEmpty();
    }

    @Test
    void serverThatUnequalZonesGiveEveryShardIsNamed() {
        assertThat(Cli.runCommand("init", "--hosts=a@x,b@x,c@y,d@y,e@z", "--dir=" + directory)
                        .expectExitCode(0)
                        .err())
                .containsOnlyOnce("a replica of every shard")
                .contains("server-5 is the only server of zone z");
    }

    @Test
    void tokenFileMayComeFromAWindowsEditorButHoldsOneLine() throws IOException {
        Credentials credentials = runInit("--hosts", "a,b,c").getCredentials();
        Files.writeString(credentials.getFile(Credentials.OPERATOR_TOKEN), "\uFEFFabcdefghijklmnop\r\n");
        Files.writeString(credentials.getFile(Credentials.READ_ONLY_TOKEN), "# new token\nabcdefghijklmnop\n");

        assertThat(credentials.readOperatorToken()).isEqualTo("abcdefghijklmnop");
        assertThatThrownBy(credentials::readReadOnlyToken)
                .hasMessageContaining("read-only.token must hold one line")
                .hasMessageNotContaining("abcdefghijklmnop");
    }

    @Test
    void defaultCoordinatorsKeepAQuorumAfterTheLossOfTheLargestZone() {
        ClusterFile file = runInit("--hosts", "a1@a,a2@a,a3@a,b1@b,c1@c");
        assertThat(file.getNodes(NodeEntry.Role.COORDINATOR))
                .extracting(NodeEntry::zone)
                .containsExactly("a", "b", "c");
    }

    @Test
    void repeatedHostGetsSeveralServersButOneReplicaOfEachShard() {
        ClusterFile file = runInit("--hosts", "a,a,b,b,c,c,d,d");
        assertThat(file.getNodes(NodeEntry.Role.COORDINATOR)).hasSize(3);
        assertThat(file.getNode("server-2").peerPort()).isEqualTo(7433);
        assertThat(file.shards())
                .allSatisfy(shard -> assertThat(shard.replicas())
                        .extracting(name -> file.getNode(name).host())
                        .doesNotHaveDuplicates());
    }

    @Test
    void credentialsArePrivateAndNeitherPrintedNorOverwritten() throws IOException {
        Credentials credentials = runInit("--hosts", "a,b,c", "--json").getCredentials();
        try (Stream<Path> paths = Files.list(credentials.directory())) {
            assertThat(Stream.concat(paths, Stream.of(directory.resolve("ca.key"))))
                    .hasSize(9)
                    .allSatisfy(path -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                            .isEqualTo("rw-------"));
        }
        List<String> secrets = List.of(
                credentials.readOperatorToken(), credentials.readReadOnlyToken(), credentials.readRespPassword());
        assertThat(secrets).doesNotHaveDuplicates();
        assertThat(output.toString()).contains("cluster_file").doesNotContain(secrets);
        assertThatThrownBy(() -> runInit("--hosts", "a,b,c")).hasMessageContaining("already exists");
        assertThat(credentials.readOperatorToken()).isEqualTo(secrets.get(0));
    }

    @Test
    void renewalCoversAnAddedHost() throws Exception {
        runInit("--hosts", "a,b,c")
                .withNode(new NodeEntry(99, "new", NodeEntry.Role.SERVER, "d", "d", 1, 2, 3, "", "new"))
                .save();
        Credentials credentials = runInit("--renew-certificates").getCredentials();
        assertThat(credentials.readCertificate(Credentials.NODE_CERTIFICATE).getSubjectAlternativeNames())
                .contains(List.of(2, "d"));
    }

    @Test
    void caKeyIsWrittenOutsideTheCredentialsButAlsoFoundInside() throws IOException {
        Credentials credentials = runInit("--hosts", "a,b,c").getCredentials();
        var oldCertificate = credentials.readCertificate(Credentials.NODE_CERTIFICATE);
        assertThat(credentials.hasFile("ca.key")).isFalse();

        Files.move(directory.resolve("ca.key"), credentials.directory().resolve("ca.key"));
        runInit("--renew-certificates");

        assertThat(credentials.readCertificate(Credentials.NODE_CERTIFICATE)).isNotEqualTo(oldCertificate);
    }

    @Test
    void renewalRefusesTheKeyOfAnotherCa() throws IOException {
        Credentials credentials = runInit("--hosts", "a,b,c").getCredentials();
        var oldCertificate = credentials.readCertificate(Credentials.NODE_CERTIFICATE);
        Cli.runCommand("init", "--hosts=a,b,c", "--dir=" + directory.resolve("other"))
                .expectExitCode(0);
        Files.writeString(directory.resolve("ca.key"), Files.readString(directory.resolve("other/ca.key")));

        assertThatThrownBy(() -> runInit("--renew-certificates")).hasMessageContaining("is not the key of");
        assertThat(credentials.readCertificate(Credentials.NODE_CERTIFICATE)).isEqualTo(oldCertificate);
    }

    @Test
    void badHostsWriteNothing() {
        assertThatThrownBy(this::runInit).hasMessageContaining("at least one host");
        assertThatThrownBy(() -> runInit("--hosts", "a@x,b,c"))
                .hasMessageContaining("a zone for every host or for none");
        assertThatThrownBy(() -> runInit("--hosts", "a@x,a@y,c@z")).hasMessageContaining("in two zones");
        assertThatThrownBy(() -> runInit("--hosts", "a:7000,b,c")).hasMessageContaining("without a port");
        assertThatThrownBy(() -> runInit("--hosts", "a,b")).hasMessageContaining("exceeds the server count");
        assertThat(directory).isEmptyDirectory();
    }

    private ClusterFile runInit(String... arguments) {
        InitCommand command = new InitCommand();
        new CommandLine(command)
                .setOut(new PrintWriter(output))
                .parseArgs(Stream.concat(Stream.of("--dir", directory.toString()), Stream.of(arguments))
                        .toArray(String[]::new));
        assertThat(command.call()).isZero();
        return ClusterFile.load(directory.resolve("cluster.yaml"));
    }
}
