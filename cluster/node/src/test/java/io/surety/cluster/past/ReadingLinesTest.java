package io.surety.cluster.past;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.Json;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadingLinesTest {
    private static final String TEXT = "\"\\\n\u0001ä😀";

    @Test
    void numbersAreWrittenAsBigDecimalWritesThem() {
        Random random = new Random(1);
        long[] numbers = LongStream.concat(
                        LongStream.of(0, 1, -1, 10, -1_000, 1_500, Long.MAX_VALUE, Long.MIN_VALUE),
                        random.longs(200).map(bits -> bits >> random.nextInt(Long.SIZE)))
                .toArray();
        for (int scale = 0; scale <= 18; scale++) {
            int unitDigits = 3 * (scale % 4);
            List<Column> columns = List.of(
                    new Column("k", ColumnType.VARCHAR),
                    new Column("t", ColumnType.TIMESTAMP),
                    new Column("v", ColumnType.decimal(18, scale)));
            StreamSchema schema =
                    new StreamSchema(columns, 1, List.of(0), -1, (long) Math.pow(10, unitDigits), null, 0, 0, 0);
            ReadingLines lines = new ReadingLines(schema);
            ReadingBatch batch = new ReadingBatch(schema, 1);
            batch.strings(0)[batch.addRow()] = TEXT;
            for (long number : numbers) {
                batch.longs(1)[0] = number;
                batch.longs(2)[0] = number;
                assertThat(lines.write(batch, 0)).isOne();

                String line = new String(lines.take(), UTF_8);
                BigDecimal time = BigDecimal.valueOf(number, unitDigits - 6).stripTrailingZeros();
                assertThat(line)
                        .startsWith("{\"t\":" + time.toPlainString() + ",\"k\":")
                        .endsWith(",\"v\":" + BigDecimal.valueOf(number, scale).toPlainString() + "}\n");
                assertThat(Json.MAPPER.readTree(line).get("k").asString()).isEqualTo(TEXT);
            }
        }
    }
}
