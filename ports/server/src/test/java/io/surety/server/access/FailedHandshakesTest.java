package io.surety.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedHandshakesTest {
    @Test
    void eachCauseIsLoggedOnceWithNothingThatWasSent(@TempDir Path directory) throws IOException {
        Path node = new ClusterSecrets(directory).provide("127.0.0.1");
        List<String> lines = new ArrayList<>();
        ClientTls tls = new ClientTls(
                new ClientTls.Pair(node.resolve("node.pem"), node.resolve("node.key"), false),
                null,
                new FailedHandshakes(lines::add));
        for (int attempt = 0; attempt < 3; attempt++) {
            EmbeddedChannel rsaOnly = new EmbeddedChannel(SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .protocols("TLSv1.2")
                    .ciphers(List.of("TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256"))
                    .build()
                    .newHandler(ByteBufAllocator.DEFAULT));
            for (Object hello :
                    List.<Object>of(rsaOnly.readOutbound(), Unpooled.copiedBuffer("my secret token", UTF_8))) {
                EmbeddedChannel port = new EmbeddedChannel();
                tls.secure(port);
                assertThatThrownBy(() -> port.writeInbound(hello)).hasCauseInstanceOf(SSLException.class);
                port.releaseOutbound();
            }
            EmbeddedChannel checked = new EmbeddedChannel();
            tls.secure(checked);
            checked.finishAndReleaseAll();
        }
        assertThat(lines)
                .satisfiesExactly(
                        line -> assertThat(line).contains("no cipher that suits"),
                        line -> assertThat(line)
                                .endsWith("embedded: it did not start with TLS, which this port requires"));
    }
}
