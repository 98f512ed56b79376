package io.surety.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class TopicKeysTest {
    private static final String MANIFEST = """
            streams:
              readings:
                columns: {ts: TIMESTAMP, site: VARCHAR, meter: VARCHAR, kwh: BIGINT}
                time: ts
                key: [site, meter]
                lateness: 5s
                mqtt:
                  - {topic: "tele/{meter}", set: {site: " Oslo "}}
            """;

    @Test
    void keysFromATopicOrASettingLoseTheirOuterSpacesAsFieldsDo() throws IOException {
        StreamDefinition stream = ManifestCompiler.compile(MANIFEST, new Manifest(List.of(), List.of()))
                .streams()
                .getFirst();
        List<MappedMessages> mappings = List.of(new MappedMessages(stream.mqtt().getFirst(), stream.schema()));
        Chunk chunk = new MessageReader(stream.schema())
                .read(mappings, null, new String[] {"tele", " M 17 "}, "{\"ts\": 1, \"kwh\": 2}".getBytes(UTF_8), 10)
                .chunk();

        assertThat(chunk.readings().strings(1)[0]).isEqualTo("Oslo");
        assertThat(chunk.readings().strings(2)[0]).isEqualTo("M 17");
    }
}
