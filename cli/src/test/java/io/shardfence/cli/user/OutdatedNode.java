package io.shardfence.cli.user;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.shardfence.api.local.Ports;
import io.shardfence.config.Credentials;
import io.shardfence.transport.TlsContexts;

/** Stands in for a node that does not know the caller: it answers every HTTP request with 401. */
final class OutdatedNode extends SimpleChannelInboundHandler<LastHttpContent> {
    private OutdatedNode() {}

    /** It listens until {@code group} shuts down. */
    static void listen(EventLoopGroup group, Credentials credentials, int port) {
        SslContext tls = TlsContexts.createListenerContext(credentials);
        var unused = new ServerBootstrap()
                .group(group)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(tls.newHandler(channel.alloc()), new HttpServerCodec(), new OutdatedNode());
                    }
                })
                .bind(Ports.LOOPBACK_HOST, port)
                .syncUninterruptibly();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, LastHttpContent request) {
        HttpResponse response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.UNAUTHORIZED);
        HttpUtil.setContentLength(response, 0);
        var unused = context.writeAndFlush(response);
    }
}
