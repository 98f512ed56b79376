package io.surety.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.query.Json;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.List;

final class KeptDoubts {
    private KeptDoubts() {}

    /** The doubt and the payload of each message that a node lists. */
    static List<String> at(Server node) throws IOException {
        URI list = URI.create("http://127.0.0.1:" + node.httpPort() + "/v1/refused");
        try (InputStream lines = list.toURL().openStream()) {
            return new String(lines.readAllBytes(), UTF_8)
                    .lines()
                    .map(Json.MAPPER::readTree)
                    .map(kept -> kept.path("doubt").asString("") + " "
                            + kept.get("payload").asString())
                    .toList();
        }
    }
}
