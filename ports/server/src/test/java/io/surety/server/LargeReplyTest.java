package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.Json;
import io.surety.server.access.Access;
import io.surety.server.webhook.Receivers;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class LargeReplyTest {
    private static final String TWO_REFUSALS = "-1,1,1\n9999999999,1,1\n";

    private static HttpResponse<byte[]> post(String rows, long budgetBytes) throws IOException, InterruptedException {
        FakeGateway gateway = new FakeGateway();
        gateway.horizonMs = 1000;
        try (Server server =
                        Server.start(gateway, Access.OPEN, Receivers.NONE, "127.0.0.1", 0, 0, 0, budgetBytes, 1 << 20);
                HttpClient http = HttpClient.newHttpClient()) {
            return http.send(
                    HttpRequest.newBuilder(URI.create(
                                    "http://127.0.0.1:" + server.httpPort() + "/v1/streams/readings/readings"))
                            .header("Content-Type", "text/csv")
                            .POST(HttpRequest.BodyPublishers.ofString("ts,home,load\n" + rows, UTF_8))
                            .build(),
                    HttpResponse.BodyHandlers.ofByteArray());
        }
    }

    @Test
    void countsEveryRowButListsOnlyTheFirstRuns() throws Exception {
        byte[] body =
                post(TWO_REFUSALS.repeat(200_000) + "1,1,1\n1,1,1\n", 64 << 20).body();
        assertThat(body.length).isLessThan(8 << 20);
        JsonNode reply = Json.MAPPER.readTree(body);
        assertThat(reply.get("saved").asInt()).isEqualTo(1);
        assertThat(reply.get("duplicate").asInt()).isEqualTo(1);
        assertThat(reply.get("refused").asInt()).isEqualTo(400_000);
        assertThat(reply.get("unlisted").asInt()).isEqualTo(300_000);
        assertThat(reply.at("/rejections/99999/last").asInt()).isEqualTo(100_000);
    }

    @Test
    void aRunStaysWholeAcrossBatches() throws Exception {
        assertThat(new String(
                        post("1,1,1\n" + "-1,1,1\n".repeat(300_000), 64 << 20).body(), UTF_8))
                .isEqualToIgnoringNewLines("{\"saved\":1,\"duplicate\":0,\"refused\":300000,"
                        + "\"rejections\":[{\"first\":2,\"last\":300001,\"reason\":\"late\",\"detail\":\"closed\"}]}");
    }
}
