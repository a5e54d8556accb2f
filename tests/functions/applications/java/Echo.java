import com.amazonaws.services.lambda.runtime.*;
import io.netty.bootstrap.*;
import io.netty.buffer.*;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.channel.nio.*;
import io.netty.channel.socket.nio.*;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.KeyStore;
import java.util.Map;
import java.util.concurrent.*;
import javax.net.ssl.*;

/** Sends the event's text through a Netty server, over the transport that the event names. */
public class Echo implements RequestHandler<Map<String, String>, Map<String, Object>> {
    @Override
    public Map<String, Object> handleRequest(Map<String, String> event, Context context) {
        try {
            var trust = TrustManagerFactory.getInstance("PKIX");
            trust.init((KeyStore) null);
            return Map.of(
                    "echo", echo(event.get("text"), event.get("transport").equals("epoll")),
                    "java", Runtime.version().feature(),
                    "cpus", Runtime.getRuntime().availableProcessors(),
                    "heapFits", Runtime.getRuntime().maxMemory() >> 20 < context.getMemoryLimitInMB(),
                    "trustsSome", ((X509TrustManager) trust.getTrustManagers()[0]).getAcceptedIssuers().length > 0);
        } catch (Exception error) {
            throw new RuntimeException(error);
        }
    }

    private static String echo(String text, boolean epoll) throws Exception {
        var group = new MultiThreadIoEventLoopGroup(1, epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        var received = new CompletableFuture<String>();
        var server = new ServerBootstrap()
                .group(group)
                .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .childHandler(new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext channel, ByteBuf bytes) {
                        received.complete(bytes.toString(StandardCharsets.UTF_8));
                    }
                })
                .bind(new InetSocketAddress("127.0.0.1", 0)).sync().channel();
        new Bootstrap()
                .group(group)
                .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(server.localAddress()).sync().channel()
                .writeAndFlush(Unpooled.copiedBuffer(text, StandardCharsets.UTF_8));
        try {
            return received.get(20, TimeUnit.SECONDS);
        } finally {
            group.shutdownGracefully();
        }
    }
}
