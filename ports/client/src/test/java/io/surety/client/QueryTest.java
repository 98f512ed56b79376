package io.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.surety.protocol.ErrorCode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class QueryTest {
    @Test
    void itGoesOnOnlyWithWhatItWasReading() throws IOException, InterruptedException {
        Iterator<String> inputs = List.of("1[7]", "1[7]", "1[8]").iterator();
        Iterator<Integer> windowEnds = List.of(1, 2, 3).iterator();
        HttpServer node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        node.createContext("/", call -> {
            call.getResponseHeaders().set("Surety-Inputs", inputs.next());
            call.sendResponseHeaders(200, 0);
            String lines =
                    "{\"window_end\":" + windowEnds.next() + "}\n{\"error\":\"unavailable\",\"detail\":\"ended\"}\n";
            call.getResponseBody().write(lines.getBytes(UTF_8));
            call.close();
        });
        node.start();
        try (Query query =
                Query.of(List.of("http://127.0.0.1:" + node.getAddress().getPort()), "SELECT 1", 1, 9)) {
            assertThat(query.next()).contains("{\"window_end\":1}");
            assertThat(query.next()).contains("{\"window_end\":2}");
            assertThatThrownBy(query::next).hasFieldOrPropertyWithValue("code", ErrorCode.NOT_FOUND);
        } finally {
            node.stop(0);
        }
    }
}
