package io.surety.text;

import static io.surety.text.TextReader.Format.CSV;
import static io.surety.text.TextReader.Format.NDJSON;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextReaderTest {
    static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("site", ColumnType.VARCHAR),
                    new Column("id", ColumnType.BIGINT),
                    new Column("load", ColumnType.decimal(9, 3))),
            0,
            List.of(1, 2),
            -1,
            1_000_000_000,
            "Europe/Berlin",
            5000,
            10_000,
            600_000);
    private static final String HEADER = "ts,site,id,load\n";
    private static final String OBJECT = "{\"ts\":1,\"site\":\"é\",\"id\":2,\"load\":3.5}";

    /** Each row as its values, or as why it is invalid. */
    private static List<String> read(TextReader.Format format, byte[] text, TextOptions options) throws IOException {
        TextReader reader = TextReader.open(format, text, SCHEMA, options);
        List<String> all = new ArrayList<>();
        for (Chunk chunk = reader.read(3); chunk.rows() > 0; chunk = reader.read(3)) {
            String[] rows = new String[chunk.rows()];
            chunk.invalid().forEach(run -> rows[run.first()] = run.detail());
            ReadingBatch batch = chunk.readings();
            for (int i = 0; i < batch.size(); i++) {
                rows[chunk.rowOfReading()[i]] = batch.longs(0)[i] + " " + batch.strings(1)[i] + " " + batch.longs(2)[i]
                        + " " + batch.longs(3)[i];
            }
            all.addAll(List.of(rows));
        }
        return all;
    }

    private static List<String> read(TextReader.Format format, String text) throws IOException {
        return read(format, text.getBytes(UTF_8), TextOptions.DEFAULTS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ts,site,id,load\n1,é,2,3.5",
                "\uFEFFTS, Site ,ID,Load\r\n\r\n 1 , é,2 ,3.5\r\n,,,\r\n  \r\n",
                "\n\"ts\",\"site\",\"id\",\"load\"\r\"1\", \"é\",\"2\" ,\"3.5\"\r",
                ",load,note,id,site,ts,\n0,3.5,\"a,\nb\",2.0,é,1e0\n",
                "ts;site;id;load\n1;é;2;3,5",
                "sep=;\n\"ts\";site;id;load\n1;é;2;3.5",
                "ts\tsite\tid\tload\ta, b\n1\té\t2\t3.500\t",
                "\"ts\";\"site\";\"id\";\"load\"\n\"1\";\"é\";\"2\";\"3,5\"",
                "\"ts\"\t\"site\"\t\"id\"\t\"load\"\n1\t\"é\"\t2\t3.5",
                "ts|site|id|load\n1|é|2|3.5",
                "ts  site id load\n 1 é   2 3.5",
                "\"a\nb\", ts,site,id,load\n \"c,\"\"d\" ,1,é,2,3.5",
                "ts,site,id,load\n1,é,+2,35E-1,,\n"
            })
    void readsCsvHoweverItWasSaved(String text) throws IOException {
        assertThat(read(CSV, text)).containsExactly("1000 é 2 3500");
        assertThat(read(CSV, text.replace("\uFEFF", "").getBytes(UTF_16), TextOptions.DEFAULTS))
                .containsExactly("1000 é 2 3500");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1.0009,a,1,0.0005                        | 1000 a 1 1
            -1.0001,a,-9223372036854775808,-0.0005   | -1001 a -9223372036854775808 -1
            1,a,1,1e-999999999                       | 1000 a 1 0
            1970-01-01T00:00:01.2509Z,a,1,1          | 1250 a 1 1000
            1970-01-01 01:00:01.5+01:00,a,1,1        | 1500 a 1 1000
            1970-01-01 01:00:01+01,a,1,1             | 1000 a 1 1000
            19700101T013001+0130,a,1,1               | 1000 a 1 1000
            1970-01-01 00:00:01 UTC,a,1,1            | 1000 a 1 1000
            1970-01-02,a,1,1                         | 82800000 a 1 1000
            1970-01-01T24:00:00Z,a,1,1               | 86400000 a 1 1000
            1970-01-01T24:00:01Z,a,1,1               | column ts: '1970-01-01T24:00:01Z' is not a valid
            1970-02-30T24:00:00Z,a,1,1               | column ts: '1970-02-30T24:00:00Z' is not a valid
            1.79922E+09,a,1,1                        | column ts: '1.79922E+09' may have lost digits
            1.80000001E9,a,1,1                       | 1800000010000 a 1 1000
            1,a,1,"41"5                              | the row has a stray quote
            1,"a,1,1                                 | the row has a stray quote
            1,a"b,1,1                                | 1000 a"b 1 1000
            1,a,1,"1,234.5"                          | column load: '1,234.5' has a comma and a point
            1970-01-01T01:01,a,1,1                   | 60000 a 1 1000
            2026-10-25T02:30:00,a,1,1                | column ts: '2026-10-25T02:30:00' occurs twice
            2026-03-29T02:30:00,a,1,1                | column ts: '2026-03-29T02:30:00' does not exist
            2026-02-30T00:00:00Z,a,1,1               | column ts: '2026-02-30T00:00:00Z' is not a valid
            01/02/2024 10:00,a,1,1                   | column ts: '01/02/2024 10:00' is not a number
            1,,1,1                                   | column site: is empty
            1,a,1.5,1                                | column id: '1.5' is not a whole number
            1,a,1.23457E+11,1                        | column id: '1.23457E+11' may have lost digits
            1,a,9223372036854775808,1                | column id: '9223372036854775808' is out of range
            1,a,1,999999.9995                        | column load: '999999.9995' is out of range for DECIMAL(9,3)
            1,a,1,1e999999999                        | column load: '1e999999999' is out of range
            1,a,1,"1,5"                              | column load: '1,5' has a comma
            1,a,1,1,5                                | the row has 5 fields, not 4
            1,a,1                                    | the row has 3 fields, not 4, so it lacks column load
            """)
    void judgesEachRowAlone(String row, String expected) throws IOException {
        List<String> rows = read(CSV, HEADER + row + "\n1,b,2,3\n");
        assertThat(rows).hasSize(2).endsWith("1000 b 2 3000");
        assertThat(rows.getFirst()).startsWith(expected);
    }

    @Test
    void aKeyThatTheJavaClientMaySendIsReadFromTextToo() throws IOException {
        String key = "a" + Character.toString(0xFFFD);
        assertThat(ReadingBatch.problemWithText(key)).isNull();
        byte[] text = ("ts,site,id,load\n1700000000," + key + ",1,2\n").getBytes(UTF_8);

        Chunk chunk = new Messages(SCHEMA).read(CSV, text, 10);
        assertThat(chunk.invalid()).isEmpty();
        assertThat(chunk.readings().strings(1)).startsWith(key);
        assertThat(read(CSV, new String(text, UTF_8))).containsExactly("1700000000000 " + key + " 1 2000");
        assertThat(read(NDJSON, "{\"ts\":1,\"site\":\"" + key + "\",\"id\":1,\"load\":2}"))
                .containsExactly("1000 " + key + " 1 2000");
    }

    @Test
    void bytesThatAreNotTextSpoilOnlyTheirOwnKey() throws IOException {
        byte[] text = "ts,site,id,load,note\n1,Küche,1,2,\n1,Hall,1,2,ä\n".getBytes(ISO_8859_1);
        for (Chunk chunk : List.of(
                new Messages(SCHEMA).read(CSV, text, 10),
                TextReader.open(CSV, text, SCHEMA, TextOptions.DEFAULTS).read(10))) {
            assertThat(chunk.invalid())
                    .singleElement()
                    .matches(run -> run.detail().startsWith("column site: 'K?che' has bytes that are not text"));
            assertThat(chunk.readings().strings(1)).startsWith("Hall");
        }
    }

    @Test
    void aCopyOfSuchARowCannotBeLoadedUnderAnotherKey() throws IOException {
        TextOptions keeping = new TextOptions(
                UTF_8, List.of(), null, 0, TextOptions.DecimalMark.UNSTATED, null, null, null, Map.of(), false, true);
        byte[] text = (HEADER + "1,Küche,1,2\n").getBytes(ISO_8859_1);
        assertThat(new Messages(SCHEMA, keeping, null).read(CSV, text, 10).textOfRow())
                .containsExactly(List.of("1", "", "1", "2", "K" + Character.toString(0xFFFD) + "che"));
    }

    @Test
    void namesTheOptionThatReadsAnUnreadableFile() {
        Map.of(
                        "ts:site:id:load\n",
                        "option separator",
                        "Meters, May\n" + HEADER,
                        "option skip",
                        "PK\3\4\33[2J\n",
                        "'PK???[2J' lacks ts, site, id, load: this is a workbook",
                        "[{\"ts\": 1}]",
                        "ndjson",
                        "ts,site,id\n",
                        "lacks load",
                        "ts,site,id,load,LOAD\n",
                        "twice",
                        "",
                        "empty",
                        HEADER + "1,\"a\"b,1,1\n".repeat(30_000),
                        "one of many",
                        HEADER + "a\",\"b\n".repeat(500_000),
                        "one of many",
                        HEADER + "a".repeat(2 << 20),
                        "line 2 is longer")
                .forEach((text, advice) -> assertThatThrownBy(() -> read(CSV, text))
                        .isInstanceOf(SuretyException.class)
                        .hasMessageContaining(advice));
    }

    @Test
    void followsItsOptions() throws IOException {
        TextOptions options = new TextOptions(
                UTF_8,
                List.of("ts", "_", "load"),
                ' ',
                1,
                TextOptions.DecimalMark.COMMA,
                "dd/MM/yyyy-HH:mm:ss",
                ZoneId.of("UTC"),
                null,
                Map.of("site", "a", "id", "4"),
                false,
                true);
        assertThat(read(CSV, "A \"title\n  02/01/1970-00:00:00   x  1,5 \n".getBytes(UTF_8), options))
                .containsExactly("86400000 a 4 1500");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            { "LOAD":"3.5", "x":{"id":[1,{}]}, "id":2, "site":"\\u00e9", "ts":1e0 } | 1000 é 2 3500
            {"ts":1,"site":"a","id":-0,"load":-0.0005}     | 1000 a 0 -1
            {"ts":1,"site":"a","id":2,"load":NaN}          | column load: 'NaN' is not a number
            {"ts":1,"site":"a","id":2,"load":null}         | column load: is null
            {"ts":1,"site":"a","id":2,"load":[1]}          | column load: is neither
            {"ts":1,"site":"a","id":2}                     | column load: is missing
            {"ts":1,"site":"a","id":2,"id":3,"load":1}     | column id: is given twice
            {"ts":1,"site":"a","id":2,"load":1             | the line is not one whole
            {"ts":1,"site":"a","id":2,"load":1}{}          | the line is not one whole
            {"ts":1,"site":"a                              | the line is not valid JSON
            {"ts":1,"site":"a","id":2,"load":              | the line is not one whole
            {"ts":1,"site":"a","id":2,"load":1,"x":[       | the line is not one whole
            {"ts":1,"site":" a ","id":2,"load":" 1"}       | 1000 a 2 1000
            {"ts":1,"site":"\\ud800","id":2,"load":1}      | column site: '?' has half of a surrogate pair
            [{"ts":1,"site":"a","id":2,"load":1}]          | 1000 a 2 1000
            [1]                                            | the array's item is not
            [oops]                                         | the line is not valid JSON
            12                                             | the line is not one whole
            """)
    void judgesEachJsonLineAlone(String line, String expected) throws IOException {
        List<String> rows = read(NDJSON, "\uFEFF" + OBJECT + "\r\n \r\n" + line + "\n" + OBJECT);
        assertThat(rows).hasSize(3).startsWith("1000 é 2 3500").endsWith("1000 é 2 3500");
        assertThat(rows.get(1)).startsWith(expected);
    }

    @Test
    void readsIndentedObjectsAndArraysOfAnyLength() throws IOException {
        String indented = OBJECT.replace("{", "{\n  ").replace(",", ",\n  ").replace("}", "\n}\n");
        assertThat(read(NDJSON, indented + "[\n" + indented + ",\n" + OBJECT + "\n]\n" + indented))
                .hasSize(4)
                .containsOnly("1000 é 2 3500");
        assertThat(read(NDJSON, "[" + (OBJECT + ",").repeat(59_999) + OBJECT + "]"))
                .hasSize(60_000)
                .containsOnly("1000 é 2 3500");
        assertThat(read(NDJSON, indented.replace("\"site\"", "site") + indented))
                .hasSize(2)
                .endsWith("1000 é 2 3500");
        assertThatThrownBy(() -> read(NDJSON, "[\n" + OBJECT + ",\n")).hasMessageContaining("never ends");
        assertThatThrownBy(() -> read(NDJSON, "[\n" + OBJECT + "\n" + OBJECT + "]"))
                .hasMessageContaining("line 3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void aStrayQuoteCostsOnlyItsOwnRow(String lineEnd) throws IOException {
        Random random = new Random(3);
        StringBuilder text = new StringBuilder("ts,site,id,load,note" + lineEnd);
        List<String> expected = new ArrayList<>();
        for (int row = 0; row < 100_000; row++) {
            // The first stray quote runs on for more than a record may hold.
            boolean stray = row == 5 || (row > 90_000 && random.nextInt(40) == 0);
            String note = stray
                    ? "\"big"
                    : row > 90_000 && random.nextInt(40) == 0 ? random.nextBoolean() ? "5\" pipe" : "5\"" : "ok";
            text.append("1,a,").append(row).append(",1,").append(note).append(lineEnd.repeat(1 + row % 7 / 6));
            expected.add(stray ? "stray" : "1000 a " + row + " 1000");
        }
        TextOptions asRows = new TextOptions(
                UTF_8,
                List.of(),
                null,
                0,
                TextOptions.DecimalMark.UNSTATED,
                null,
                null,
                null,
                Map.of(),
                false,
                false,
                null,
                TextOptions.Quotes.ROWS);
        assertThat(read(CSV, text.toString()))
                .zipSatisfy(
                        expected,
                        (row, clean) -> assertThat(row.contains("stray quote") ? clean : row)
                                .isEqualTo(clean));
        assertThat(read(CSV, text.toString().getBytes(UTF_8), asRows).stream()
                        .map(row -> row.contains("stray quote") ? "stray" : row))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2,5      | 1000 a 1 2500
            0,125    | 1000 a 1 125
            1234,500 | 1000 a 1 1234500
            2.5      | 1000 a 1 2500
            1,500    | column load: '1,500' could be read two ways
            -1.500   | column load: '-1.500' could be read two ways
            """)
    void readsOnlyTheNumbersOfASemicolonFileThatHaveOneMeaning(String number, String expected) throws IOException {
        assertThat(read(CSV, "ts;site;id;load\n1;a;1;" + number).getFirst()).startsWith(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            yyyy-MM-dd HH:mm z    |                | 2026-07-01 12:00 EST           | 2026-07-01T17:00:00Z
            yyyy-MM-dd HH:mm z    |                | 2026-07-01 12:00 MST           | 2026-07-01T19:00:00Z
            yyyy-MM-dd HH:mm z    |                | 2026-01-01 12:00 PDT           | 2026-01-01T19:00:00Z
            yyyy-MM-dd HH:mm z    |                | 2026-07-01 12:00 GMT           | 2026-07-01T12:00:00Z
            yyyy-MM-dd HH:mm z    |                | 2026-07-01 12:00 UTC           | 2026-07-01T12:00:00Z
            yyyy-MM-dd HH:mm z    |                | 2026-07-01 12:00 GMT+02:00     | 2026-07-01T10:00:00Z
            yyyy-MM-dd HH:mm z    |                | 2026-07-01 12:00 CET           | 2026-07-01T11:00:00Z
            yyyy-MM-dd HH:mm z    |                | 2026-10-25 02:30 CEST          | 2026-10-25T00:30:00Z
            yyyy-MM-dd HH:mm z    |                | 2026-10-25 02:30 CET           | 2026-10-25T01:30:00Z
            yyyy-MM-dd HH:mm z    | Europe/London  | 2026-07-01 12:00 BST           | 2026-07-01T11:00:00Z
            yyyy-MM-dd HH:mm z    | Asia/Kolkata   | 2026-07-01 12:00 IST           | 2026-07-01T06:30:00Z
            yyyy-MM-dd HH:mm z    |                | 2026-07-01 12:00 IST           | more than one zone
            yyyy-MM-dd HH:mm z    | America/Mexico_City | 2010-07-01 12:00 CDT      | 2010-07-01T17:00:00Z
            yyyy-MM-dd HH:mm z    | Asia/Manila    | 2026-07-01 12:00 PDT           | 2026-07-01T19:00:00Z
            yyyy-MM-dd HH:mm z    | Europe/Moscow  | 2012-07-01 12:00 MSK           | 2012-07-01T08:00:00Z
            yyyy-MM-dd HH:mm z    | Europe/Dublin  | 2026-07-01 12:00 IST           | 2026-07-01T11:00:00Z
            yyyy-MM-dd HH:mm z    | America/Chihuahua | 2010-01-01 12:00 CST        | more than one zone
            yyyy-MM-dd HH:mm z    |                | 2010-01-15 12:00 CAT           | 2010-01-15T10:00:00Z
            yyyy-MM-dd HH:mm zzzz |                | 2026-07-01 12:00 Singapore Standard Time | 2026-07-01T04:00:00Z
            dd.MM.yyyy HH:mm      |                | 29.03.2026 01:00 to 29.03.2026 02:00 | 2026-03-29T00:00:00Z
                                  | UTC            | 2026-02-10 00:00 to 2026-02-10 01:00 | 2026-02-10T00:00:00Z
                                  | UTC            | 2026-02-10 00:00 to be checked | option time-format
            d MMM yyyy h:mm a z   |                | 1 Jul 2026 1:00 PM EDT         | 2026-07-01T17:00:00Z
            yyyy-MM-dd HH:mm zzzz |                | 2026-07-01 12:00 Eastern Standard Time | 2026-07-01T17:00:00Z
            yyyy-MM-dd HH:mm VV   |                | 2026-07-01 12:00 Europe/London | 2026-07-01T11:00:00Z
            yyyyMMdd              |                | 20260301                       | 2026-02-28T23:00:00Z
            yyyyMMddHH            | UTC            | 2026030105                     | 2026-03-01T05:00:00Z
            dd.MM.yyyy HH:mm      | UTC            | 28.02.2026 24:00               | 2026-03-01T00:00:00Z
            dd.MM.yyyy HH:mm      | UTC            | 29.02.2026 10:00               | not a valid date
            """)
    void readsTimesInAFormat(@Nullable String format, @Nullable String zone, String time, String expected)
            throws IOException {
        String row = read(CSV, (HEADER + time + ",a,1,1").getBytes(UTF_8), timeOptions(List.of(), format, zone, null))
                .getFirst();
        assertThat(
                        row.startsWith("column")
                                ? row
                                : Instant.ofEpochMilli(Long.parseLong(row.split(" ", 2)[0]))
                                        .toString())
                .contains(expected);
    }

    @Test
    void readsANameThatWasOnceItsZonesSummerTime() throws IOException {
        readsTimesInAFormat("yyyy-MM-dd HH:mm z", "Africa/Windhoek", "2010-01-15 12:00 CAT", "2010-01-15T10:00:00Z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            dd.MM.YYYY hh:mm:ss | YYYY should be yyyy; hh should be HH
            yyyy-mm-dd          | the month should be MM
            yyyy-MM-DD HH:MM:SS | DD should be dd; the minutes should be mm; the seconds should be ss
            %Y-%m-%d            | no % signs
            HH:mm:ss            | whole date and time
            """)
    void blamesAWrongPatternAndNotTheRows(String format, String advice) {
        assertThatThrownBy(() -> read(CSV, HEADER.getBytes(UTF_8), timeOptions(List.of(), format, null, null)))
                .hasMessageContaining(advice);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void findsARefusedLineHoweverTheTextArrives(String lineEnd) throws IOException {
        Random random = new Random(4);
        List<String> lines = new ArrayList<>(List.of(HEADER.strip()));
        for (int row = 0; row < 20_000; row++) {
            lines.add(
                    row % 9 == 0
                            ? ""
                            : "1,a," + row + (random.nextInt(300) > 0 ? ",1" : row > 10_000 ? ",\"1" : ",1,1"));
        }
        InputStream trickle =
                new ByteArrayInputStream(String.join(lineEnd, lines).getBytes(UTF_8)) {
                    @Override
                    public synchronized int read(byte[] into, int offset, int length) {
                        return super.read(into, offset, Math.min(length, 1 + random.nextInt(60)));
                    }

                    @Override
                    public synchronized int available() {
                        return 0;
                    }
                };
        TextOptions keepText = new TextOptions(
                UTF_8, List.of(), null, 0, TextOptions.DecimalMark.UNSTATED, null, null, null, Map.of(), false, true);
        Chunk chunk = new Text(CSV, () -> trickle, 0, keepText, false)
                .read(trickle, new RowBuilder(SCHEMA, keepText, 0))
                .read(lines.size());
        List<String> found = new ArrayList<>(List.of(HEADER.strip()));
        for (int row = 0; row < chunk.rows(); row++) {
            found.addAll(Collections.nCopies((int) chunk.lineOfRow()[row] - found.size() - 1, ""));
            List<String> text = chunk.textOfRow().get(row);
            found.add(text.getLast().isEmpty() ? String.join(",", text.subList(0, 4)) : text.getLast());
        }
        assertThat(found).isEqualTo(lines);
    }

    @Test
    void isoTimesAgreeWithJavaTime() throws IOException {
        Random random = new Random(5);
        StringBuilder text = new StringBuilder(HEADER);
        List<String> expected = new ArrayList<>();
        List<DateTimeFormatter> forms =
                List.of(DateTimeFormatter.ISO_OFFSET_DATE_TIME, DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSSxx"));
        for (long timeMs = 0; expected.size() < 20_000; timeMs += 250L * random.nextInt(3) * random.nextInt(20)) {
            ZoneOffset offset = ZoneOffset.ofTotalSeconds(1800 * random.nextInt(-1, 2));
            text.append(forms.get(random.nextInt(2))
                            .format(Instant.ofEpochMilli(timeMs).atOffset(offset)))
                    .append(",a,1,1\n");
            expected.add(timeMs + " a 1 1000");
        }
        assertThat(read(CSV, text.toString())).isEqualTo(expected);
    }

    /** An exception for each row, with its stack trace, is what made such files slow, and it shows in the garbage. */
    @ParameterizedTest
    @ValueSource(strings = {"dd/MM/uuuu HH:mm:ss", "dd.MM.uuuu", "uuuu-dd-MM HH:mm:ss"})
    void aFileWithTheWrongDateFormatMakesLittleGarbage(String pattern) throws IOException {
        int rows = 100_000;
        DateTimeFormatter wrong = DateTimeFormatter.ofPattern(pattern);
        StringBuilder text = new StringBuilder(HEADER);
        for (int row = 0; row < rows; row++) {
            text.append(wrong.format(LocalDateTime.of(2027, 1, 15, 0, 0).plusSeconds(row)))
                    .append(",a,1,1\n");
        }
        byte[] in = text.toString().getBytes(UTF_8);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        Chunk chunk = TextReader.open(CSV, in, SCHEMA, TextOptions.DEFAULTS).read(rows);
        assertThat((threads.getCurrentThreadAllocatedBytes() - before) / rows).isLessThan(500);
        assertThat(chunk.invalid()).hasSize(rows);
    }

    @Test
    void joinsADateAndATimeInTwoFields() throws IOException {
        TextOptions options =
                timeOptions(List.of("ts", "site", "ts", "id", "load"), "dd/MM/yyyy HH:mm:ss", "UTC", null);
        assertThat(read(CSV, "02/01/1970;a;00:00:01;1;2\n".getBytes(UTF_8), options))
                .containsExactly("86401000 a 1 2000");
    }

    @ParameterizedTest
    @EnumSource(names = {"OLDEST_FIRST", "NEWEST_FIRST"})
    void placesTheRepeatedHourByTheOrderOfEachKeysRows(TextOptions.RepeatedHour order) throws IOException {
        List<String> lines = new ArrayList<>();
        List<String> expected = new ArrayList<>();
        for (String night : List.of("2025-10-25T23:00:00Z", "2026-10-24T23:00:00Z")) {
            for (int minutes = 0; minutes <= 240; minutes += 20) {
                Instant time = Instant.parse(night).plusSeconds(60L * minutes);
                for (int id = 0; id < (minutes % 60 == 0 ? 2 : 1); id++) {
                    lines.add(LocalDateTime.ofInstant(time, ZoneId.of("Europe/Berlin")) + ",a," + id + ",1");
                    expected.add(time.toEpochMilli() + " a " + id + " 1000");
                }
            }
        }
        String text =
                HEADER + String.join("\n", order == TextOptions.RepeatedHour.NEWEST_FIRST ? lines.reversed() : lines);
        assertThat(read(CSV, text.getBytes(UTF_8), timeOptions(List.of(), null, null, order)))
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    private static TextOptions timeOptions(
            List<String> columns,
            @Nullable String format,
            @Nullable String zone,
            TextOptions.@Nullable RepeatedHour order) {
        return new TextOptions(
                UTF_8,
                columns,
                null,
                0,
                TextOptions.DecimalMark.UNSTATED,
                format,
                zone == null ? null : ZoneId.of(zone),
                order,
                Map.of(),
                false,
                false);
    }

    @Test
    void aDocumentInAnotherEncodingIsRefusedUnlessItIsMarked() throws IOException {
        assertThat(Decoding.document(new ByteArrayInputStream("'Küche'".getBytes(UTF_16))))
                .isEqualTo("'Küche'");
        assertThatThrownBy(() -> Decoding.document(new ByteArrayInputStream("'Küche'".getBytes(ISO_8859_1))))
                .hasMessageContaining("not valid UTF-8");
    }

    @Test
    void damagedLinesNeverHarmTheNextOne() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            byte[] json = (OBJECT + "\n" + OBJECT).getBytes(UTF_8);
            byte[] csv = (HEADER + "2027-01-01T00:00:01.5+01:00,ab,12,13.5\n1,é,2,3.5").getBytes(UTF_8);
            for (int damage = 0; damage < 3; damage++) {
                json[random.nextInt(OBJECT.length())] = (byte) random.nextInt(256);
                csv[HEADER.length() + random.nextInt(38)] = (byte) random.nextInt('#', 256);
            }
            assertThat(read(NDJSON, json, TextOptions.DEFAULTS))
                    .as("round %d", round)
                    .endsWith("1000 é 2 3500");
            assertThat(read(CSV, csv, TextOptions.DEFAULTS))
                    .as("round %d", round)
                    .endsWith("1000 é 2 3500");
        }
    }

    @Test
    void numbersAgreeWithBigDecimal() {
        Random random = new Random(2);
        Numbers numbers = new Numbers(new DecimalMarks(TextOptions.DecimalMark.POINT, null, SCHEMA), 0);
        for (int round = 0; round < 200_000; round++) {
            BigDecimal number = BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(-2, 22));
            String text = random.nextInt(4) == 0 ? number.toString().replace("+", "") : number.toPlainString();
            int scale = random.nextInt(-6, 10);
            RoundingMode rounding = random.nextBoolean() ? RoundingMode.HALF_UP : RoundingMode.FLOOR;
            var exact = number.scaleByPowerOfTen(scale).setScale(0, rounding).toBigInteger();
            long[] value = new long[1];
            String problem = numbers.parse(text.toCharArray(), 0, text.length(), scale, rounding, value, 0);
            String actual = problem == null ? Long.toString(value[0]) : problem;
            assertThat(actual)
                    .as("%s at scale %d", text, scale)
                    .isEqualTo(exact.bitLength() < 64 ? exact.toString() : "is out of range");
        }
    }
}
