package io.shardfence.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.shardfence.api.local.LocalClusterOptions;
import io.shardfence.api.local.Ports;
import io.shardfence.cli.data.RawRespConnection.Reply;
import io.shardfence.cli.fixture.TestCluster;
import io.shardfence.cli.fixture.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sends the same seeded commands to a cluster and to Valkey, and compares the replies. An error may add an explanation to
 * Valkey's text. The commands avoid only the differences that docs/reference/data-api.md lists.
 */
@Timeout(300)
class ValkeyDifferentialTest {
    private static final int ROUND_COUNT = 2_000;

    /** K is a key of the round's tag, A any key, V a value, and N a valid increment. */
    private static final List<String> QUEUEABLE_COMMANDS = List.of(
            "GET K",
            "SET K V",
            "SET K V",
            "SET K V NX",
            "set K V xx",
            "SET K V GET",
            "SET K V NX GET",
            "SET K V GET XX",
            "SET K V IFEQ V",
            "SET K V GET IFEQ V",
            "SET K V KEEPTTL",
            "SETNX K V",
            "GETDEL K",
            "DELIFEQ K V",
            "INCR K",
            "DECR K",
            "INCRBY K N",
            "DECRBY K N",
            "MSET K V",
            "MSET K V K V K V",
            "MSETNX K V",
            "MSETNX K V K V",
            "MGET K",
            "MGET K K K",
            "DEL K",
            "DEL K K",
            "UNLINK K K",
            "EXISTS K K K",
            "TYPE K",
            "STRLEN K",
            "TTL K",
            "PTTL K",
            "PING",
            "PING V",
            "ECHO V",
            "UNWATCH");

    private static final List<String> OTHER_COMMANDS = List.of(
            "SET A V",
            "GET A",
            "MGET A A A",
            "DEL A A",
            "UNLINK A A",
            "EXISTS A A",
            "INCRBY A V",
            "DECRBY A V",
            "SET K V O O",
            "SET K V O O O",
            "SET K V IFEQ V O",
            "DBSIZE",
            "SELECT 0",
            "SELECT 99",
            "EXEC",
            "DISCARD",
            "SCAN 0 TYPE list COUNT 1000",
            "SCAN 0 TYPE nothing",
            "SCAN 0 COUNT 0",
            "SCAN 0 COUNT x",
            "SCAN 0 COUNT",
            "SCAN x",
            "CLIENT SETNAME name",
            "CLIENT GETNAME",
            "CONFIG GET maxmemory-policy");

    private static final List<String> VALUES = List.of(
            "0",
            "1",
            "1",
            "-1",
            "7",
            "",
            "a",
            "a",
            "007",
            "+1",
            " 1",
            "-0",
            "1.5",
            "\0\r\n\u00ff",
            "9223372036854775807",
            "-9223372036854775808",
            "9223372036854775808",
            "x".repeat(20_000));
    private static final List<String> INCREMENTS = List.of("0", "5", "-3", "9223372036854775807");
    private static final List<String> OPTIONS = List.of("NX", "XX", "GET", "IFEQ", "KEEPTTL", "other");
    private static final List<String> TAGS = List.of("a{t}", "{u}", "{u}{t}");
    private static final List<String> SUFFIXES = List.of("", "0", "1", "\u00ff");
    private static final List<String> PATTERNS =
            List.of("*", "a{t}*", "{u}?", "{u}*", "*{t}*", "{u}\u00ff*", "a{t}[01]", "a\\{t\\}*", "{u}");

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(new LocalClusterOptions(
            1, 1, null, layout -> layout.setReplicaCount(1).setShardCount(3).setChunkCount(16)));

    @TempDir
    static Path directory;

    private static Process valkeyProcess;
    private static int valkeyPort;

    private RawRespConnection shardfence;
    private RawRespConnection valkey;
    private Random random;
    private String tag;

    @BeforeAll
    static void startValkey() throws IOException {
        valkeyPort = Ports.findFreeRange(1);
        Path log = directory.resolve("valkey.log");
        valkeyProcess = new ProcessBuilder(
                        Tools.findProgram("valkey-server"),
                        "--bind",
                        Ports.LOOPBACK_HOST,
                        "--port",
                        "" + valkeyPort,
                        "--save",
                        "",
                        "--databases",
                        "1")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        TestCluster.waitUntil("Valkey has started", () -> Files.readString(log).contains("Ready to accept"));
    }

    @AfterAll
    static void stopValkey() {
        valkeyProcess.destroyForcibly();
    }

    @BeforeEach
    void openConnections() throws IOException {
        shardfence = new RawRespConnection(CLUSTER.getFirstServer().respPort());
        valkey = new RawRespConnection(valkeyPort);
    }

    @AfterEach
    void closeConnections() throws IOException {
        shardfence.close();
        valkey.close();
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "2, 3"})
    void repliesAreThoseOfValkey(long seed, String protocol) throws IOException {
        random = new Random(seed);
        shardfence.runCommand("HELLO", protocol);
        valkey.runCommand("HELLO", protocol);
        // A first EXEC or DISCARD that follows plain writes would end an interrupted transaction, and get UNKNOWN.
        compareReplies(List.of("EXEC"));
        for (int round = 0; round < ROUND_COUNT; round++) {
            tag = pickOne(TAGS);
            switch (random.nextInt(10)) {
                case 0 -> compareTransaction();
                case 1 -> compareScan();
                case 2 -> compareRange();
                case 3, 4 -> compareReplies(createCommand(pickOne(OTHER_COMMANDS)));
                default -> compareReplies(createCommand(pickOne(QUEUEABLE_COMMANDS)));
            }
        }
    }

    @Test
    void wrongArgumentCountsAreThoseOfValkey() throws IOException {
        for (String name : QUEUEABLE_COMMANDS.stream()
                .map(command -> command.split(" ", -1)[0])
                .distinct()
                .toList()) {
            for (List<String> command = new ArrayList<>(List.of(name)); command.size() < 6; command.add("{t}")) {
                compareReplies(command);
            }
        }
    }

    private void compareTransaction() throws IOException {
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            compareReplies(createCommand(pickOne(List.of("WATCH K", "WATCH K K"))));
            compareReplies(createCommand(pickOne(List.of("SET K V", "MGET K K", "GET K"))));
        }
        compareReplies(List.of("MULTI"));
        for (int count = random.nextInt(6); count > 0; count--) {
            compareReplies(createCommand(random.nextInt(30) == 0 ? "GET" : pickOne(QUEUEABLE_COMMANDS)));
        }
        compareReplies(List.of(random.nextInt(10) == 0 ? "DISCARD" : "EXEC"));
    }

    private void compareScan() throws IOException {
        String pattern = pickOne(PATTERNS);
        List<String> keys = new ArrayList<>();
        String cursor = "0";
        do {
            Reply page = shardfence.runCommand("SCAN", cursor, "MATCH", pattern, "COUNT", "3", "TYPE", "string");
            cursor = page.elements().get(0).text();
            keys.addAll(page.elements().get(1).listTexts());
        } while (!cursor.equals("0"));

        assertThat(keys)
                .as(pattern)
                .containsExactlyInAnyOrderElementsOf(
                        valkey.runCommand("KEYS", pattern).listTexts());
    }

    /** Valkey has no RANGE, so the expected reply comes from its keys and values. */
    private void compareRange() throws IOException {
        List<String> command =
                new ArrayList<>(createCommand("RANGE K K AFTER K WITHVALUES LIMIT " + random.nextInt(1, 4)));
        boolean reverse = random.nextBoolean();
        Comparator<String> order = reverse ? Comparator.reverseOrder() : Comparator.naturalOrder();
        List<String> keys = valkey.runCommand("KEYS", tag + "*").listTexts().stream()
                .filter(key -> key.compareTo(command.get(1)) >= 0 && key.compareTo(command.get(2)) < 0)
                .filter(key -> order.compare(key, command.get(4)) > 0)
                .sorted(order)
                .limit(Long.parseLong(command.get(7)))
                .toList();
        List<String> expected = new ArrayList<>();
        for (String key : keys) {
            expected.addAll(List.of(key, valkey.runCommand("GET", key).text()));
        }
        if (reverse) {
            command.add("REV");
        }

        Reply reply = shardfence.runCommand(command);
        assertThat(reply.type()).as("%s", reply).isEqualTo('*');
        assertThat(reply.listTexts()).as("%s", command).isEqualTo(expected);
    }

    private void compareReplies(List<String> command) throws IOException {
        Reply expected = valkey.runCommand(command);
        Reply actual = shardfence.runCommand(command);
        if (expected.type() == '-' && actual.type() == '-') {
            assertThat(actual.text()).as("%s", command).startsWith(expected.text());
        } else {
            assertThat(actual).as("%s", command).isEqualTo(expected);
        }
    }

    private List<String> createCommand(String template) {
        return Pattern.compile(" ")
                .splitAsStream(template)
                .map(word -> switch (word) {
                    case "K" -> tag + pickOne(SUFFIXES);
                    case "A" -> pickOne(List.of("", "u", "{}", "a{t}", "{u}")) + pickOne(SUFFIXES);
                    case "V" -> pickOne(VALUES);
                    case "N" -> pickOne(INCREMENTS);
                    case "O" -> pickOne(OPTIONS);
                    default -> word;
                })
                .toList();
    }

    private String pickOne(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
