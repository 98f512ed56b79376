package io.surety.server.kept;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeptMessageTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tele/plug/INFO | {"error": "bad_request"} | ''
            tele/plug/INFO | {"error": "too_large"}   | ''
            tele/plug/INFO | {"refused": 1}           | text
            streams/s/csv  | {"error": "bad_request"} | text
            """)
    void theReadTokenSeesOnlyWhatWasMeantAsAReading(String topic, String rejection, String shown) {
        KeptMessage message = new KeptMessage(topic, "plug", "text".getBytes(UTF_8), 4, rejection.getBytes(UTF_8));
        assertThat(message.document(1000, false).get("payload").asString()).isEqualTo(shown);
        assertThat(message.document(1000, true).get("payload").asString()).isEqualTo("text");
    }
}
