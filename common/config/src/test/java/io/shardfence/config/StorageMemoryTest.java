package io.shardfence.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageMemoryTest {
    private static final long MAX_HEAP_BYTES = 2L << 30;

    @ParameterizedTest
    @CsvSource({
        // total MiB, coordinator host, server host, the server's setting, expected MiB of the server and the
        // coordinator
        "16384, a,         b,         0,   8192,  512",
        "4096,  a,         b,         0,   1024,  512",
        "1024,  a,         b,         0,   256,   256",
        "128,   a,         b,         0,   64,    64",
        "16384, a,         a,         0,   4096,  512",
        "16384, localhost, 127.0.0.2, 0,   4096,  512",
        "16384, a,         b,         512, 512,   512"
    })
    void budgetFollowsTheMemoryOfTheHostUnlessItIsSet(
            long totalMib,
            String coordinatorHost,
            String serverHost,
            int settingMib,
            long expectedServerMib,
            long expectedCoordinatorMib) {
        NodeEntry coordinator =
                new NodeEntry(1, "c", NodeEntry.Role.COORDINATOR, coordinatorHost, coordinatorHost, 1, 2, 0, "", "c");
        NodeEntry server =
                new NodeEntry(2, "s", NodeEntry.Role.SERVER, serverHost, serverHost, 3, 4, 5, "", "s", settingMib);
        ClusterFile file = new ClusterFile(
                Path.of("cluster.yaml"),
                "test",
                1,
                1,
                false,
                null,
                List.of(coordinator, server),
                List.of(),
                List.of(new InitialShard(List.of("s"), 1)),
                null);

        assertThat(StorageMemory.computeBudgetBytes(file, server, totalMib << 20, MAX_HEAP_BYTES))
                .isEqualTo(expectedServerMib << 20);
        assertThat(StorageMemory.computeBudgetBytes(file, coordinator, totalMib << 20, MAX_HEAP_BYTES))
                .isEqualTo(expectedCoordinatorMib << 20);
    }
}
