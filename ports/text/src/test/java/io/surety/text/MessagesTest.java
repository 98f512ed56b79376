package io.surety.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessagesTest {
    private static final String OBJECT = "{\"ts\":1,\"site\":\"a\",\"id\":2,\"load\":1.500}";
    private static final List<String> TEXTS = List.of(
            "ts,site,id,load\n1.500,a,2,1.500\n2,b,3,4\n",
            "ts,site,id,load\r\n\r\n1,a,2,x\n1,a,2\n1, \"a\" ,2,3",
            "ts,site,id,load\n1,\"a,2,3\n2,b,3,4",
            "ts,site,id,load",
            "ts,site,id,load\n" + "1,a,2,3\n".repeat(50),
            "load,id,site,ts\n1,2,a,3",
            "ts,site,id,load,x1\n1,a,2,3,4",
            "ts,site,id,load,x1",
            "ts, \"site\",id,load\n1, \"a\",2,3",
            "ts,site\n1,a",
            "ts;site;id;load\n1.500;a;2;1.500",
            "ts;site;id;load\n1.500;a;2;1.500\n1.5;b;2;0.25",
            "ts;site;id;load\n1;a;2;1,500\n1;b;2;2,5",
            "",
            OBJECT + "\n" + OBJECT,
            OBJECT + "\n{\"ts\":1,",
            "[" + OBJECT);

    @Test
    void aMessageIsReadAlikeWhateverCameBefore() throws IOException {
        Messages reused = new Messages(TextReaderTest.SCHEMA);
        for (String before : TEXTS) {
            for (String text : TEXTS) {
                var _ = outcome(reused, before);
                assertThat(outcome(reused, text))
                        .as("%s after %s", text, before)
                        .isEqualTo(outcome(new Messages(TextReaderTest.SCHEMA), text));
            }
        }
    }

    private static String outcome(Messages messages, String text) throws IOException {
        try {
            Chunk chunk = messages.read(
                    text.contains("{") ? TextReader.Format.NDJSON : TextReader.Format.CSV, text.getBytes(UTF_8), 40);
            return Arrays.toString(chunk.readings().encode())
                    + chunk.invalid()
                    + Arrays.toString(Arrays.copyOf(chunk.lineOfRow(), chunk.rows()));
        } catch (SuretyException e) {
            return e.detail();
        }
    }
}
