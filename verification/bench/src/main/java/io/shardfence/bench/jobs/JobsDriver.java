package io.shardfence.bench.jobs;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.shardfence.api.data.ShardfenceClient;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The client side of {@code scripts/measure-jobs}, which prints each result as JSON. It runs on the libraries of the
 * measured build, so it uses only the client operations that 0.6.2 has.
 */
public final class JobsDriver {
    private static final int MAX_PENDING_COUNT = 1024;

    private JobsDriver() {}

    public static void main(String[] arguments) throws IOException {
        System.out.println(new ObjectMapper().writeValueAsString(runCommand(arguments)));
    }

    private static Object runCommand(String[] arguments) throws IOException {
        return switch (arguments[0]) {
            case "generate" -> RowFiles.writeRows(Path.of(arguments[1]), Long.parseLong(arguments[2]));
            case "check" ->
                RowFiles.countMismatches(
                        openFiles(arguments[2].split(",")),
                        Integer.parseInt(arguments[1]),
                        Arrays.stream(arguments).skip(3).map(RowChange::valueOf).toList());
            case "probe" -> {
                try (ShardfenceClient client = ShardfenceClient.connect(Path.of(arguments[1]))) {
                    LatencyProbe.warmUp(client);
                    System.out.println("ready");
                    yield new LatencyProbe().runProbe(client, Integer.parseInt(arguments[2]), System.in);
                }
            }
            case "change" -> {
                try (ShardfenceClient client = ShardfenceClient.connect(Path.of(arguments[1]))) {
                    yield applyChange(client, Integer.parseInt(arguments[2]), RowChange.valueOf(arguments[3]));
                }
            }
            default -> throw new IllegalArgumentException("unknown command " + arguments[0]);
        };
    }

    private static List<InputStream> openFiles(String[] paths) throws IOException {
        List<InputStream> inputs = new ArrayList<>();
        for (String path : paths) {
            inputs.add(new FileInputStream(path));
        }
        return inputs;
    }

    /** Returns the number of changed rows. */
    private static int applyChange(ShardfenceClient client, int rowCount, RowChange change) {
        Queue<CompletableFuture<?>> pending = new ArrayDeque<>();
        int changedCount = 0;
        for (int index = 0; index < rowCount; index++) {
            if (change.affectsRow(index)) {
                if (pending.size() == MAX_PENDING_COUNT) {
                    pending.remove().join();
                }
                byte[] key = PaymentRows.createKey(index).getBytes(US_ASCII);
                Optional<String> value = change.createValue(index);
                pending.add(value.isPresent() ? client.set(key, value.get().getBytes(US_ASCII)) : client.delete(key));
                changedCount++;
            }
        }
        pending.forEach(CompletableFuture::join);
        return changedCount;
    }
}
