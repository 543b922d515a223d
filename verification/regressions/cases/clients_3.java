import io.shardfence.api.data.ShardfenceClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** For each input line, writes 200 rows with the same client, and prints the number of failures. */
class LongLivedClient {
    public static void main(String[] arguments) throws Exception {
        try (ShardfenceClient client = ShardfenceClient.connect(Path.of(arguments[0]))) {
            for (Scanner input = new Scanner(System.in); input.hasNextLine(); input.nextLine()) {
                List<CompletableFuture<Boolean>> failures = IntStream.range(0, 200)
                        .mapToObj(index -> client.set(("row:" + index).getBytes(), new byte[1])
                                .handle((result, failure) -> failure != null))
                        .toList();
                System.out.println(failures.stream().filter(CompletableFuture::join).count());
            }
        }
    }
}
