package io.shardfence.backup.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.FileRange;
import io.shardfence.protocol.wire.ServeFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The command answers within the call that offers it a read, after a simulated transfer time. */
class CommandFilesTest {
    private static final String SOURCE_ID = "source";

    private final List<Integer> readLengths = new ArrayList<>();
    private long nowNs;
    private final CommandFiles files = new CommandFiles(() -> nowNs);
    private long bytesPerSecond;

    @Test
    void readsShrinkOnASlowLinkAndGrowOnAFastOne() throws IOException {
        assertThat(readFile(50_000)).allMatch(length -> length <= 100_000);
        assertThat(readFile(100_000_000)).contains(CommandFiles.MAX_POLL_BYTES);
        assertThat(readFile(200_000).stream().skip(4)).allMatch(length -> length <= 400_000);
    }

    private List<Integer> readFile(long linkBytesPerSecond) throws IOException {
        synchronized (files) {
            bytesPerSecond = linkBytesPerSecond;
            readLengths.clear();
            sendPoll(List.of());
            // The lock keeps the poll from expiring, and no call blocks, because each is answered at once.
            assertThat(files.readRange(SOURCE_ID, "file", 0, 16 << 20)).hasSize(16 << 20);
            return List.copyOf(readLengths);
        }
    }

    private void sendPoll(List<FileRange> reads) {
        ServeFiles.Builder poll = ServeFiles.newBuilder().setSourceId(SOURCE_ID);
        for (FileRange read : reads) {
            readLengths.add(read.getLength());
            nowNs += TimeUnit.SECONDS.toNanos(read.getLength()) / bytesPerSecond;
            poll.addRangesBuilder()
                    .setReadId(read.getReadId())
                    .setData(ByteString.copyFrom(new byte[read.getLength()]));
        }
        files.addPoll(poll.build(), next -> {
            if (!next.isEmpty()) {
                sendPoll(next);
            }
        });
    }
}
