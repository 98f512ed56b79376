package io.surety.ingest.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import org.junit.jupiter.api.Test;

class TallyTest {
    @Test
    void countsWhoseSumOverflowsAreMalformed() {
        ByteWriter out = new ByteWriter().putVarint(2);
        out.putVarint(0).putVarint(Long.MAX_VALUE).putVarint(1).putVarint(1);
        assertThatThrownBy(() -> Tally.read(new ByteReader(out.toBytes()))).isInstanceOf(MalformedBytesException.class);
    }
}
