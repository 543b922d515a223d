package io.shardfence.server.resp;

import static io.shardfence.server.resp.TestConnection.encodeBulk;
import static io.shardfence.server.resp.TestConnection.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RespFuzzTest {
    private static final List<String> WORDS = List.of(
            "GET", "SET", "DEL", "MGET", "EXISTS", "SCAN", "AUTH", "HELLO", "CLIENT", "CONFIG", "COMMAND", "SELECT",
            "ECHO", "PING", "INFO", "MSET", "INCRBY", "RANGE", "IFEQ", "{t}", "NX", "MATCH", "COUNT", "TYPE", "SETNAME",
            "0", "2", "a", "*", "[a-", "\\", "\"\\x", "'\\", "");
    private static final int MAX_UNAUTHENTICATED_MEMORY_BYTES = 256 << 10;
    private static final String SYNTAX_BYTES = "*$\r\n -019\"'\\\0\u00ff";

    @Test
    void pipelineBehavesAsIfSequentialHoweverItIsSplitAndReordered() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            Map<String, String> model = new HashMap<>();
            StringBuilder input = new StringBuilder();
            StringBuilder expected = new StringBuilder();
            for (int index = 0; index < 100; index++) {
                String key = "key" + random.nextInt(5);
                String otherKey = "key" + random.nextInt(5);
                switch (random.nextInt(3)) {
                    case 0 -> {
                        input.append(encodeCommand("SET", key, "value" + index));
                        model.put(key, "value" + index);
                        expected.append("+OK\r\n");
                    }
                    case 1 -> {
                        input.append("DEL " + key + "\r\n");
                        expected.append(model.remove(key) == null ? ":0\r\n" : ":1\r\n");
                    }
                    default -> {
                        input.append(encodeCommand("MGET", key, otherKey));
                        expected.append("*2\r\n" + encodeValue(model.get(key)) + encodeValue(model.get(otherKey)));
                    }
                }
            }
            assertThat(sendInFragments(input.toString(), random))
                    .as("seed %d", seed)
                    .isEqualTo(expected.toString());
        }
    }

    /** An exception closes the connection without a reply, so it shows as a close that no protocol error explains. */
    @Test
    void mutatedInputGetsTheSameRepliesHoweverItIsSplitAndNeverThrows() {
        for (int seed = 0; seed < 5_000; seed++) {
            Random random = new Random(seed);
            String input = createMutatedInput(random);
            TestConnection connection = new TestConnection(seed, null);
            String replies = connection.exchangeBytes(input);

            assertThat(connection.channel.isOpen())
                    .as("seed %d", seed)
                    .isEqualTo(!replies.contains("-ERR Protocol error"));
            assertThat(maskInfoFigures(sendInFragments(input, random)))
                    .as("seed %d", seed)
                    .isEqualTo(maskInfoFigures(replies));
            connection.channel.finishAndReleaseAll();
            assertThat(connection.budget.getUsedBytes()).as("seed %d", seed).isZero();
        }
    }

    /** Each connection repeats a few fragments, and half of them never read. */
    @Test
    void repeatedInputBeforeAuthStaysWithinAFixedAmountOfMemory() {
        List<String> fragments =
                List.of("\n", " \r\n", "*0\r\n", " ", "a ", "a", "PING\n", "*99999\r\n", "$1\r\na\r\n", "$9999\r\n");
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            TestConnection connection = new TestConnection(seed, "secret");
            UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
            connection.channel.config().setAllocator(allocator);
            if (random.nextBoolean()) {
                connection.channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
                    @Override
                    public void flush(ChannelHandlerContext context) {}
                });
            }
            for (int index = 0; index < 20 && connection.channel.config().isAutoRead(); index++) {
                String fragment = random.nextInt(8) == 0
                        ? createMutatedInput(random)
                        : fragments.get(random.nextInt(fragments.size()));
                connection.exchangeBytes(fragment.repeat(1 + random.nextInt(1 + 8_000 / fragment.length())));

                assertThat(connection.budget.getUsedBytes())
                        .as("seed %d", seed)
                        .isLessThan(MAX_UNAUTHENTICATED_MEMORY_BYTES)
                        .isGreaterThanOrEqualTo(allocator.metric().usedHeapMemory()
                                + allocator.metric().usedDirectMemory());
            }
            connection.channel.finishAndReleaseAll();
            assertThat(connection.budget.getUsedBytes()).as("seed %d", seed).isZero();
        }
    }

    private static String createMutatedInput(Random random) {
        StringBuilder input = new StringBuilder();
        for (int index = 0; index < 6; index++) {
            String[] arguments = random.ints(1 + random.nextInt(5), 0, WORDS.size())
                    .mapToObj(WORDS::get)
                    .toArray(String[]::new);
            input.append(random.nextInt(4) == 0 ? String.join(" ", arguments) + "\n" : encodeCommand(arguments));
        }
        for (int count = random.nextInt(3); count > 0; count--) {
            int index = random.nextInt(input.length());
            input.replace(
                    index, index + random.nextInt(2), "" + SYNTAX_BYTES.charAt(random.nextInt(SYNTAX_BYTES.length())));
        }
        return input.toString();
    }

    private static String sendInFragments(String input, Random random) {
        TestConnection connection = new TestConnection(random.nextLong(), null);
        for (int start = 0; start < input.length(); ) {
            int end = Math.min(input.length(), start + 1 + random.nextInt(20));
            connection.sendBytes(input.substring(start, end));
            if (connection.keyspace.getPendingCount() > 0 && random.nextInt(4) == 0) {
                connection.keyspace.completeOneOperation();
            }
            start = end;
        }
        String replies = connection.readReplies();
        connection.channel.finishAndReleaseAll();
        assertThat(connection.budget.getUsedBytes()).isZero();
        return replies;
    }

    private static String encodeValue(String value) {
        return value == null ? "$-1\r\n" : encodeBulk(value);
    }

    /** The figures of INFO depend on time, and so does the length of its reply. */
    private static String maskInfoFigures(String replies) {
        return replies.replaceAll(
                "\\$\\d+\r\n#|(?<=uptime_in_seconds:|used_memory:|total_commands_processed:)\\d+|db0:.*\r\n", "");
    }
}
