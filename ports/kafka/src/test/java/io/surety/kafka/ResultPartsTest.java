package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ResultPartsTest {
    private static final String HEAD =
            "{\"task\":\"t\",\"window_end\":7,\"quality\":{\"cause\":\"a \\\"rows\\\":[\",\"doubts\":[{\"cause\":\"stop\",\"from\":1,\"to\":2}]},\"decided_at\":1800000006.030,\"columns\":[\"k\"],";

    @Test
    void aSmallResultKeepsEveryDigit() {
        String rows = "\"rows\":[[9223372036854775807,0.10000000000000000001,2.500,null]]}";
        assertThat(ResultParts.of(HEAD + rows, true, 1000))
                .containsExactly(HEAD + "\"whole\":true,\"part\":1,\"parts\":1," + rows);
        assertThat(ResultParts.of(HEAD + "\"rows\":[]}", true, 1))
                .singleElement()
                .asString()
                .endsWith("\"parts\":1,\"rows\":[]}");
    }

    @Test
    void aLargeResultIsCutByBytesAndEachPartHasTheLabel() {
        String line = IntStream.range(0, 60_000)
                .mapToObj(row -> "[\"Küche 😀 ],[" + row + "\"," + row + "]")
                .collect(Collectors.joining(",", HEAD + "\"rows\":[", "]}"));
        JsonNode whole = JsonMapper.shared().readTree(line);
        List<String> parts = ResultParts.of(line, true, 500_000);
        assertThat(parts).hasSize(Math.ceilDiv(line.getBytes(UTF_8).length, 500_000));
        List<JsonNode> rows = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            assertThat(parts.get(index).getBytes(UTF_8).length).isLessThan(500_200);
            JsonNode part = JsonMapper.shared().readTree(parts.get(index));
            assertThat(part.get("quality")).isEqualTo(whole.get("quality"));
            assertThat(part.get("part") + "/" + part.get("parts")).isEqualTo((index + 1) + "/" + parts.size());
            part.get("rows").forEach(rows::add);
        }
        assertThat(rows).isEqualTo(whole.get("rows").valueStream().toList());
    }

    @Test
    void removedKeysAreCutToo() {
        assertThat(ResultParts.of("{\"window_end\":7,\"rows\":[[1,2]],\"removed\":[[3],[4]]}", false, 10))
                .containsExactly(
                        "{\"window_end\":7,\"whole\":false,\"part\":1,\"parts\":2,\"rows\":[[1,2]],\"removed\":[[3]]}",
                        "{\"window_end\":7,\"whole\":false,\"part\":2,\"parts\":2,\"rows\":[],\"removed\":[[4]]}");
    }
}
