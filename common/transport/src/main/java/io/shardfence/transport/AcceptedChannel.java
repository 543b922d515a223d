package io.shardfence.transport;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.function.Consumer;

/** A connection that a listener has accepted, and that no event loop polls yet. */
public final class AcceptedChannel {
    private final Channel channel;
    private final Consumer<Channel> commonInitializer;

    /** {@code commonInitializer} may close the channel. */
    AcceptedChannel(Channel channel, Consumer<Channel> commonInitializer) {
        this.channel = channel;
        this.commonInitializer = commonInitializer;
    }

    public EventLoop getListenerLoop() {
        return channel.parent().eventLoop();
    }

    /** Call it once, on {@code eventLoop}. {@code initializer} runs unless the connection is refused, and {@code onClose} always. */
    @SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel that it cannot register.
    public void register(EventLoop eventLoop, Consumer<Channel> initializer, Runnable onClose) {
        channel.config().setAllocator(Sockets.getAllocator());
        channel.pipeline().addLast(Sockets.createInitializer(registered -> {
            commonInitializer.accept(registered);
            if (registered.isOpen()) {
                initializer.accept(registered);
            }
        }));
        eventLoop.register(channel);
        channel.closeFuture().addListener(closed -> onClose.run());
    }
}
