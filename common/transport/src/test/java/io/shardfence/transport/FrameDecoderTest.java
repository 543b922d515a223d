package io.shardfence.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
    @Test
    void framesDoNotDependOnHowTheStreamIsSplit() throws ProtocolException {
        Random random = new Random(1);
        List<byte[]> expectedFrames = new ArrayList<>();
        ByteBuf stream = Unpooled.buffer();
        for (int i = 0; i < 2_000; i++) {
            byte[] frame = new byte[random.nextInt(1 + random.nextInt(300))];
            random.nextBytes(frame);
            expectedFrames.add(frame);
            stream.writeInt(frame.length).writeBytes(frame);
        }
        FrameDecoder decoder = new FrameDecoder(byteCount -> new byte[byteCount + random.nextInt(2)]);
        List<byte[]> frames = new ArrayList<>();
        while (stream.isReadable()) {
            ByteBuf fragment =
                    stream.readSlice(Math.min(stream.readableBytes(), 1 + random.nextInt(1 + random.nextInt(400))));
            while (fragment.isReadable()) {
                ByteString frame = decoder.readFrame(fragment, 300);
                if (frame != null) {
                    frames.add(frame.toByteArray());
                }
            }
        }
        assertThat(frames).containsExactlyElementsOf(expectedFrames);
    }
}
