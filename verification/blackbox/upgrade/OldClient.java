import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardfence.api.admin.AdminClient;
import io.shardfence.api.data.ShardfenceClient;
import io.shardfence.api.data.WriteBatch;
import io.shardfence.config.ClusterFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Runs on the previous release's client, as the user of SHARDFENCE_PASSWORD, and keeps its connections throughout the upgrade. It prints
 * one line for each round, and exits after a line of input, or at the first failed request or wrong result.
 */
public final class OldClient {
    private static final int TAG_COUNT = 50;
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    public static void main(String[] arguments) throws Exception {
        ClusterFile file = ClusterFile.load(Path.of(arguments[0]));
        String password = System.getenv("SHARDFENCE_PASSWORD");
        try (ShardfenceClient client = ShardfenceClient.connect(file, TIMEOUT, password);
                AdminClient admin = AdminClient.connect(file, password).withTimeout(TIMEOUT)) {
            for (long round = 0; System.in.available() == 0; round++) {
                for (int tag = 0; tag < TAG_COUNT; tag++) {
                    updateRows(client, "{java" + tag + "}:", round);
                }
                String stopId = "java-stop-" + round;
                checkResult(stopId, admin.stop(stopId).getSafeToSnapshot(), true);
                List<String> released = admin.releaseStop("java-start-" + round, stopId).getOutcome().getReleasedList();
                checkResult("the release of " + stopId, released, List.of(stopId));
                System.out.println(round);
                Thread.sleep(2_000); // Chunks move only between the holds.
            }
        } catch (RuntimeException e) {
            // The JDK's source launcher fails to print an exception whose stack trace is that of another thread.
            e.printStackTrace();
            System.exit(1);
        }
    }

    private static void updateRows(ShardfenceClient client, String prefix, long round) {
        byte[] key = (prefix + "round").getBytes(UTF_8);
        byte[] counter = (prefix + "count").getBytes(UTF_8);
        byte[] value = String.valueOf(round).getBytes(UTF_8);
        String previous = client.getAndSet(key, value).join().map(bytes -> new String(bytes, UTF_8)).orElse("-1");
        checkResult(prefix + " getAndSet", previous, String.valueOf(round - 1));
        while (!client.setIfUnchanged(client.watch(key).join(), value).join()) {
            // A move or a change of the shard's leader ends a watch.
        }
        checkResult(prefix + " write", client.write(new WriteBatch().set(key, value).increment(counter, 1)).join(), true);
        checkResult(prefix + " increment", client.increment(counter, 1).join(), 2 * round + 2);
    }

    private static void checkResult(String operation, Object actual, Object expected) {
        if (!expected.equals(actual)) {
            throw new AssertionError(operation + " gave " + actual + ", but " + expected + " was expected");
        }
    }
}
