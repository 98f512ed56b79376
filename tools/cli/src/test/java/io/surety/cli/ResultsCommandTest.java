package io.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

@Timeout(120)
class ResultsCommandTest {
    private static final String STATUS = """
            {"serving": true, "single_machine": true, "nodes": [],
             "tasks": [{"name": "t", "first": 100, "newest": 200, "lag_seconds": 0, "id": 1}]}""";

    @Test
    @StdIo
    void anUntilThatHasPassedAsksForAFrom(StdErr err) throws IOException {
        runWithNoResult("--until 150");
        assertThat(err.capturedLines()).singleElement().asString().endsWith("give --from.");
    }

    @Test
    @StdIo
    void oneBeforeTheFirstResultNamesThatInstead(StdErr err) throws IOException {
        runWithNoResult("--until 99");
        assertThat(err.capturedLines()).containsExactly("The first result of t is at 100, which is after --until.");
    }

    @Test
    @StdIo
    void aFromIsNotAskedForTwice(StdErr err) throws IOException {
        runWithNoResult("--from 101 --until 150");
        assertThat(err.capturedString()).isEmpty();
    }

    private static void runWithNoResult(String range) throws IOException {
        HttpServer node =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    boolean subscribes = exchange.getRequestURI().getPath().endsWith("/results");
                    exchange.sendResponseHeaders(200, 0);
                    try (OutputStream body = exchange.getResponseBody()) {
                        body.write((subscribes ? "{\"task_id\":\"a1\",\"from\":200}\n" : STATUS).getBytes(UTF_8));
                    }
                });
        node.start();
        try {
            String line = "results t " + range + " --url http://127.0.0.1:"
                    + node.getAddress().getPort();
            assertThat(Main.commandLine().execute(line.split(" ", -1))).isZero();
        } finally {
            node.stop(0);
        }
    }
}
