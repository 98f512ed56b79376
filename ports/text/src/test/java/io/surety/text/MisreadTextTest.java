package io.surety.text;

import static io.surety.text.TextReader.Format.CSV;
import static io.surety.text.TextReader.Format.NDJSON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.text.TextOptions.DecimalMark;
import io.surety.text.TextOptions.DoubtfulHour;
import io.surety.text.TextOptions.Quotes;
import io.surety.text.TextOptions.RepeatedHour;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Texts that invite a wrong reading. Each is read rightly or refused aloud, and no row goes without a verdict. */
class MisreadTextTest {
    private static final String HEADER = "ts,device,load\n";
    private static final String NOT_IN_ORDER = "not in the order that the option repeated-hour states";
    private static final String OBJECT = "{\"ts\":1,\"device\":\"a\",\"load\":1}";

    private final List<Text> texts = new ArrayList<>();
    private List<String> columns = List.of();
    private Map<String, String> constants = Map.of();
    private @Nullable Character separator;
    private DecimalMark mark = DecimalMark.UNSTATED;
    private @Nullable RepeatedHour order;
    private @Nullable DoubtfulHour doubtfulHour;
    private @Nullable Quotes quotes;
    private OptionalLong clockMs = OptionalLong.empty();
    private boolean sequence;
    private boolean secondValue;
    private boolean live;

    private TextReader open(TextReader.Format format, InputStream in) throws IOException {
        return open(format, () -> in);
    }

    /** Reads a text as the last of all so far. */
    private TextReader open(TextReader.Format format, Text.Content content) throws IOException {
        List<Column> all = List.of(
                new Column("ts", ColumnType.TIMESTAMP),
                new Column("device", ColumnType.VARCHAR),
                new Column("load", ColumnType.decimal(9, 3)),
                secondValue ? new Column("volts", ColumnType.decimal(9, 3)) : new Column("seq", ColumnType.BIGINT));
        StreamSchema schema = new StreamSchema(
                all.subList(0, sequence || secondValue ? 4 : 3),
                0,
                List.of(1),
                sequence ? 3 : -1,
                1_000_000_000,
                "Europe/Berlin",
                5000,
                10_000,
                600_000);
        TextOptions options = new TextOptions(
                UTF_8, columns, separator, 0, mark, null, null, order, constants, sequence, true, doubtfulHour, quotes);
        texts.add(new Text(format, content, 0, options, live));
        return new TextSeries(schema, texts, () -> clockMs).open(texts.size() - 1, content.open());
    }

    private Chunk read(TextReader.Format format, String text) throws IOException {
        return open(format, () -> new ByteArrayInputStream(text.getBytes(UTF_8)))
                .read(10_000);
    }

    /** The only row's key and load, or why it is invalid. */
    private static String describe(Chunk chunk) {
        assertThat(chunk.rows()).isOne();
        return chunk.invalid().isEmpty()
                ? chunk.readings().strings(1)[0] + " " + chunk.readings().longs(2)[0]
                : chunk.invalid().getFirst().detail();
    }

    @ParameterizedTest
    @ValueSource(strings = {"[X,%s]", "[%s,X,%<s]", "[%s,{\"load\":007},%<s]", "[%s %<s]"})
    void aBrokenArrayThatHidesRowsStopsTheReading(String array) {
        assertThatThrownBy(() -> read(NDJSON, array.formatted(OBJECT)))
                .isInstanceOf(SuretyException.class)
                .hasMessageContaining("cannot read the array on from line 1");
    }

    @Test
    void aBrokenLastItemCostsOnlyItself() throws IOException {
        Chunk chunk = read(NDJSON, "[" + OBJECT + ",{\"load\":007}]\n" + OBJECT);
        assertThat(chunk.readings().size()).isEqualTo(2);
        assertThat(chunk.invalid()).hasSize(1);
    }

    @Test
    void aRefusedJsonLineIsKeptWhole() throws IOException {
        String line = OBJECT.repeat(500);
        assertThat(read(NDJSON, line).textOfRow().getFirst().getLast()).isEqualTo(line);
    }

    @Test
    void namingTheSemicolonDoesNotSayWhatAPointMeans() throws IOException {
        separator = ';';
        assertThat(describe(read(CSV, "ts;device;load\n1;a;1.500"))).contains(Chunk.TWO_WAYS);
        mark = DecimalMark.POINT;
        assertThat(describe(read(CSV, "ts;device;load\n1;a;1.500"))).isEqualTo("a 1500");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2027-01-15-09:30:00       | could be read two ways
            2027-01-15-00:00          | could be read two ways
            2027-01-15+09:30          | could be read two ways
            2027-01-15-19:30:00       | is not a valid ISO 8601
            2027-01-15T09:30:00+530   | is not a valid ISO 8601
            2027-01-15T09:30:00+19:00 | is not a valid ISO 8601
            2027-01-15Z               | a 1000
            """)
    void aDoubtfulOffsetCostsOnlyItsRow(String time, String expected) throws IOException {
        assertThat(describe(read(CSV, HEADER + time + ",a,1"))).contains(expected);
        assertThat(describe(read(NDJSON, OBJECT.replace("\"ts\":1", "\"ts\":\"" + time + "\""))))
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            device ! COMMA    ! kitchen;41,5     ! kitchen 41500
            device ! POINT    ! kitchen;41,5     ! kitchen;41 5000
            device ! UNSTATED ! "kitchen;41",5   ! kitchen;41 5000
            device ! UNSTATED ! hall|lamp,5      ! hall|lamp 5000
            device ! UNSTATED ! "a,b";41         ! a,b 41000
            ts     ! UNSTATED ! 1800000000;41,5  ! a 41500
            """)
    void findsTheSeparatorOfALineWithNoHeader(String first, DecimalMark stated, String line, String expected)
            throws IOException {
        columns = List.of(first, "load");
        constants = first.equals("ts") ? Map.of("device", "a") : Map.of("ts", "1");
        mark = stated;
        assertThat(describe(read(CSV, line))).isEqualTo(expected);
    }

    @Test
    void aLineThatTwoSeparatorsFitIsRefused() {
        columns = List.of("device", "load");
        constants = Map.of("ts", "1");
        assertThatThrownBy(() -> read(CSV, "kitchen;41,5"))
                .hasMessageContaining(Chunk.TWO_WAYS)
                .hasMessageContaining("option separator");
    }

    /** Each row is a local time and a load. Berlin's clocks go back at 01:00 UTC. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            OLDEST_FIRST | false | 02:05=1 02:05=1 02:35=1 02:06=2 | 00:05 00:05 00:35 01:06
            OLDEST_FIRST | false | 01:50=1 02:05=1 02:05=1 02:35=1 02:06=2 | 23:50 00:05 00:05 00:35 01:06
            OLDEST_FIRST | false | 01:50=1 02:05=1 02:05=7 02:35=1 | 23:50 00:05 00:05 00:35
            OLDEST_FIRST | false | 02:00=1 02:00=2 03:00=1         | 00:00 01:00 02:00
            OLDEST_FIRST | false | 01:00=0 02:00=0 02:00=0         | 23:00 00:00 01:00
            OLDEST_FIRST | false | 00:00=5 01:00=5 01:20=5 02:00=5 02:00=5 | 22:00 23:00 23:20 00:00 01:00
            OLDEST_FIRST | false | 00:00=5 01:00=5 01:40=5 02:00=5 02:00=5 | 22:00 23:00 23:40 00:00 01:00
            OLDEST_FIRST | false | 01:00=2 01:00=2 02:00=4 02:00=5 | 23:00 23:00 00:00 01:00
            OLDEST_FIRST | false | 00:00=5 02:00=5 02:00=5         | 22:00 00:00 01:00
            OLDEST_FIRST | false | 01:45=1 02:00=1 02:15=1 02:15=1 02:30=1 | 23:45 00:00 00:15 00:15 00:30
            OLDEST_FIRST | false | 00:00=5 01:00=5 02:00=5 02:00:01=5 03:00:02=5 | 22:00 23:00 00:00 01:00 02:00
            NEWEST_FIRST | false | 04:00:03=5 03:00:02=5 02:00:01=5 02:00=5 | 03:00 02:00 01:00 00:00
            OLDEST_FIRST | false | 00:00=5 01:00=5 02:00=5 02:00:30=5 02:00=5 | 22:00 23:00 00:00 00:00 01:00
            OLDEST_FIRST | false | 00:00=5 01:00=5 02:00=5 02:00:05=5 02:00=6 | 22:00 23:00 00:00 00:00 01:00
            OLDEST_FIRST | false | 00:00=5 01:30=5 02:00=5 03:30=5 | 22:00 23:30 01:00 02:30
            OLDEST_FIRST | true  | 01:01=0 02:00=1 02:00=2         | 23:01 00:00 01:00
            OLDEST_FIRST | true  | 01:00=0 02:00=1 02:00=2         | 23:00 00:00 01:00
            NEWEST_FIRST | true  | 03:00=0 02:00=1 02:00=2         | 02:00 01:00 00:00
            OLDEST_FIRST | true  | 01:00=0 01:00=1 02:00=2 02:00=3 02:00=4 02:00=5 | 23:00 23:00 00:00 00:00 01:00 01:00
            OLDEST_FIRST | true  | 01:55=0 02:15=1 02:15=2 02:30=3 | 23:55 00:15 00:15 00:30
            """)
    void anEqualTimeStartsTheOtherHourOnlyIfItIsNoRepeat(
            RepeatedHour stated, boolean numbered, String rows, String timesInUtc) throws IOException {
        order = stated;
        sequence = numbered;
        assertThat(timesInUtc(readAutumn(rows))).containsExactly(timesInUtc.split(" "));
    }

    /** A gap of an hour or more may hold the turn. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            OLDEST_FIRST | false | 01:00=1 02:00=1 02:15=1 02:15=1 02:30=1 | 23:00 00:00 00:15 00:15 00:30
            OLDEST_FIRST | false | 00:50=5 01:00=5 02:00=5 02:00:01=5 | 22:50 23:00 00:00 00:00
            OLDEST_FIRST | true  | 00:10=0 02:15=1 02:15=2 02:30=3 | 22:10 00:15 00:15 00:30
            OLDEST_FIRST | false | 01:45=1 02:00=1 02:15=1 02:30=1 02:45=1 03:00=1 | 23:45 00:00 00:15 00:30 00:45 02:00
            """)
    void anOptionPlacesTheRowsThatTheirOrderDoesNot(
            RepeatedHour stated, boolean numbered, String rows, String timesInUtc) throws IOException {
        order = stated;
        sequence = numbered;
        assertWholeHourIsInDoubt(rows);
        texts.clear();
        doubtfulHour = DoubtfulHour.REFUSE;
        assertThat(readAutumn(rows).invalid())
                .isNotEmpty()
                .noneMatch(run -> run.detail().contains(Chunk.TWO_WAYS));
        texts.clear();
        doubtfulHour = DoubtfulHour.FIRST;
        assertThat(timesInUtc(readAutumn(rows))).containsExactly(timesInUtc.split(" "));
    }

    private void assertWholeHourIsInDoubt(String rows) throws IOException {
        assertThat(readAutumn(rows).invalid())
                .hasSize((int) Stream.of(rows.split(" "))
                        .filter(row -> row.startsWith("02:"))
                        .count())
                .allMatch(run -> run.detail().contains(Chunk.TWO_WAYS + ": use the option doubtful-hour"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 15, 30, 45, 60, 90, 120, 360})
    void aRegularKeyWithJitterIsPlacedRightly(int gapMinutes) throws IOException {
        Random random = new Random(gapMinutes);
        for (int round = 0; round < 50; round++) {
            Instant start = Instant.parse("2026-10-24T00:00:00Z").plusSeconds(random.nextInt(60 * gapMinutes));
            List<Instant> times = IntStream.range(0, 50 * 60 / gapMinutes)
                    .mapToObj(row ->
                            start.plusSeconds(60L * gapMinutes * row + random.nextInt(Math.min(600, 10 * gapMinutes))))
                    .toList();
            order = round % 2 == 0 ? RepeatedHour.OLDEST_FIRST : RepeatedHour.NEWEST_FIRST;
            times = round % 2 == 0 ? times : times.reversed();
            texts.clear();
            Chunk chunk = read(
                    CSV,
                    times.stream()
                            .map(time -> LocalDateTime.ofInstant(time, ZoneId.of("Europe/Berlin")) + ",a,1\n")
                            .collect(Collectors.joining("", HEADER, "")));
            assertThat(Arrays.copyOf(chunk.readings().longs(0), chunk.readings().size()))
                    .isEqualTo(times.stream().mapToLong(Instant::toEpochMilli).toArray());
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 00:20", "true, 01:20", "false, 00:20", "false, 01:20"})
    void theWallClockPlacesARowThatIsSentAsItIsMade(boolean piped, String now) throws IOException {
        order = RepeatedHour.OLDEST_FIRST;
        live = piped;
        clockMs = OptionalLong.of(Instant.parse("2026-10-25T" + now + ":01Z").toEpochMilli());
        assertThat(timesInUtc(readAutumn("02:20=1"))).containsExactly(now);
        texts.clear();
        assertWholeHourIsInDoubt("02:10=1");
    }

    private Chunk readAutumn(String rows) throws IOException {
        return read(
                CSV,
                Stream.of(rows.split(" "))
                        .map(row -> "2026-10-25 " + row.replace("=", ",a,") + "\n")
                        .collect(Collectors.joining("", HEADER, "")));
    }

    private static List<String> timesInUtc(Chunk chunk) {
        return Arrays.stream(chunk.readings().longs(0), 0, chunk.readings().size())
                .mapToObj(ms -> Instant.ofEpochMilli(ms).toString().substring(11, 16))
                .toList();
    }

    @Test
    void aKeysFirstTwoRowsCannotBeToldApartIfTheyAreEqualAndInTheRepeatedHour() throws IOException {
        order = RepeatedHour.OLDEST_FIRST;
        assertWholeHourIsInDoubt("02:00=5 02:00=5");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "02:40=5 02:50=5 03:00=5",
                "02:30=5 03:00=5",
                "00:00=5 01:00=5 02:00=5 02:00:05=5 02:00:09=6",
                "02:10=5 02:09=5 02:50=5 02:00=5"
            })
    void aKeyThatLeavesTheRepeatedHourUnturnedOrTurnsTwiceCouldBeReadTwoWays(String rows) throws IOException {
        order = RepeatedHour.OLDEST_FIRST;
        assertWholeHourIsInDoubt(rows);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            02:40=1 02:00=2         | 02:20=3                 | 01:20
            01:30=1 02:00=2 02:30=3 | 02:00=2 02:30=3 02:00=4 | 00:00 00:30 01:00
            02:00=1 02:20=2 02:40=3 | 02:20=2 02:40=3 02:00=4 | 00:20 00:40 01:00
            00:00=1 01:30=2 02:00=3 03:30=4 | 01:30=2 02:00=3 | 23:30 01:00
            00:00=1 01:00=2 02:00=3 | 02:00=3 02:00=4         | 00:00 01:00
            """)
    void theRepeatedHourGoesOnIntoTheNextFileUnlessTheyOverlap(String first, String next, String timesInUtc)
            throws IOException {
        order = RepeatedHour.OLDEST_FIRST;
        var _ = readAutumn(first);
        assertThat(timesInUtc(readAutumn(next))).containsExactly(timesInUtc.split(" "));
    }

    @ParameterizedTest
    @CsvSource({"01:10=1 02:47=2, 02:05=3 05:30=4", "02:00=1 02:30=2 02:00=3, 02:30=2 02:00=3"})
    void aStepBackBetweenTwoFilesOrInBothCouldBeReadTwoWays(String first, String next) throws IOException {
        order = RepeatedHour.OLDEST_FIRST;
        var _ = readAutumn(first);
        assertWholeHourIsInDoubt(next);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "01:58=1 01:59=2 02:00=3 02:02=4 02:01=5 02:03=6",
                "02:56=1 02:58=2 02:57=3 02:59=4 03:00=5",
                "02:10:01=1 02:10:00=2",
                "01:30=1 01:45=1 02:00=1 02:15=2 02:30=3 02:00=5 02:45=4",
                "00:10=1 00:40=1 01:10=1 01:40=1 02:10=2 02:09=4 02:40=3 02:41=5 03:10=6",
                "00:00=1 00:45=1 01:30=1 02:15=2 02:46=4 02:59=3 03:30=5",
                "01:15=1 01:30=1 01:45=2 02:00=3 02:30=4 02:15=5 02:45=6",
                "00:30=1 01:00=1 01:30=2 02:30=3 02:00=4 02:00=5 02:30=6 03:00=7"
            })
    void twoRowsOutOfOrderAreNotTakenForTheTurn(String rows) throws IOException {
        order = RepeatedHour.OLDEST_FIRST;
        assertWholeHourIsInDoubt(rows);
        texts.clear();
        order = RepeatedHour.NEWEST_FIRST;
        assertWholeHourIsInDoubt(String.join(" ", List.of(rows.split(" ")).reversed()));
    }

    /** The other way round, shuffled, and with a row out of place before that hour, across its edge and after it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "03:25=5 02:40=4 02:55=3 02:10=2 01:25=1",
                "03:00=4 02:00:23=3 02:00=2 01:00=1",
                "01:00=1 02:30=3 02:10=2 04:00=5 03:00=4",
                "01:00=2 00:00=1 02:30=4 02:10=3 03:00=5",
                "00:30=1 01:00=1 01:30=1 02:00=2 01:45=1",
                "01:30=1 02:30=3 02:10=2 03:00=4 04:00=5 05:00=7 04:30=6"
            })
    void aKeyThatGoesAgainstTheStatedOrderHasNoRowPlaced(String rows) throws IOException {
        for (RepeatedHour stated : List.of(RepeatedHour.OLDEST_FIRST, RepeatedHour.NEWEST_FIRST)) {
            order = stated;
            String text = stated == RepeatedHour.OLDEST_FIRST
                    ? rows
                    : String.join(" ", List.of(rows.split(" ")).reversed());
            texts.clear();
            assertWholeHourIsInDoubt(text);
            texts.clear();
            assertThat(readAutumn(text).invalid()).allMatch(run -> run.detail().contains(NOT_IN_ORDER));
        }
    }

    @Test
    void aKeyWithRowsOnlyInThatHourIsNotPlacedIfOthersGoAgainstTheOrder() throws IOException {
        order = RepeatedHour.OLDEST_FIRST;
        Chunk chunk = read(CSV, HEADER + """
                2026-10-25 03:00,b,1
                2026-10-25 02:50,a,1
                2026-10-25 02:05,a,1
                2026-10-25 02:40,a,1
                2026-10-25 01:00,b,1
                """);
        assertThat(timesInUtc(chunk)).containsExactly("02:00", "23:00");
        assertThat(chunk.invalid()).allMatch(run -> run.detail().contains(NOT_IN_ORDER));
    }

    @Test
    void rowsOutOfOrderOnOtherDaysOrOfOtherKeysRaiseNoDoubt() throws IOException {
        order = RepeatedHour.OLDEST_FIRST;
        Chunk chunk = read(CSV, HEADER + """
                2026-10-20 12:01,a,1
                2026-10-20 12:00,a,1
                2026-10-25 01:50,a,1
                2026-10-25 01:55,b,1
                2026-10-25 01:54,b,1
                2026-10-25 02:30,a,1
                2026-10-25 02:10,a,1
                2026-10-25 02:50,a,1
                2026-10-25 03:30,a,1
                2026-10-30 12:01,a,1
                2026-10-30 12:00,a,1
                """);
        assertThat(chunk.invalid()).isEmpty();
        assertThat(timesInUtc(chunk)).containsSequence("00:30", "01:10", "01:50");
    }

    @Test
    void bothHoursSortedByLocalTimeAreNotTakenForTheFirst() throws IOException {
        order = RepeatedHour.OLDEST_FIRST;
        assertWholeHourIsInDoubt("01:00=1 01:15=1 01:30=1 01:45=1 02:00=1 02:01=2 02:15=1 02:16=2 02:30=1 02:45=1");
    }

    @Test
    void anHourlyKeyWithJitterPassesTheTurn() throws IOException {
        order = RepeatedHour.OLDEST_FIRST;
        assertThat(timesInUtc(readAutumn("00:00=1 01:00=2 02:00=3 02:00:23=4 03:00=5")))
                .contains("01:00");
    }

    @Test
    void anHourlyKeysSwappedRowsLookOrderedSoOnlyTheOptionPlacesThem() throws IOException {
        String rows = "00:00=1 01:00=2 02:01=4 02:00=3 03:00=5";
        assertThat(readAutumn(rows).invalid())
                .hasSize(2)
                .allMatch(run -> run.detail().contains("repeated-hour"));
        texts.clear();
        order = RepeatedHour.OLDEST_FIRST;
        assertThat(timesInUtc(readAutumn(rows))).containsExactly("22:00", "23:00", "00:01", "01:00", "02:00");
    }

    @Test
    void aSparseKeysRowThatIsInOrderInEitherHourIsRefused() throws IOException {
        order = RepeatedHour.OLDEST_FIRST;
        assertThat(readAutumn("00:07=1 00:31=2 02:24=3 05:48=4").invalid())
                .singleElement()
                .matches(run -> run.first() == 2 && run.detail().contains("option doubtful-hour"));
    }

    @Test
    void noRowOfAnHourThatIsInDoubtIsTaken() throws IOException {
        order = RepeatedHour.OLDEST_FIRST;
        assertThat(timesInUtc(readAutumn("02:40=5 02:50=5 03:00=5"))).doesNotContain("00:40");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ts,device,load,note       | 1,a,1,"x       | 2,a,1,x      | 3,a,1      | 4,a,1,x"
            ts,device,load,note,more  | 1,a,1,x,"x     | 2,a,1,x,     | 3,a,1,x,   | 4,a,1,x",
            ts,device,load,size,note, | 1,a,1,x,"x,    | 2,a,1,x,,    | 3,a,1,x,,  | 4,a,1,5",,
            ts,device,load,size,note  | 1,a,1,x,"x, y  | 2,a,1,x,p, q | 3,a,1,x,   | 4,a,1,5",
            ts device load note       | 1 a 1 "x       | 2 a  1 x     | 3 a 1 x    | 4 a 1 x"
            """)
    void twoStrayQuotesDoNotHideManyRowsThoughTheSeparatorsDoNotAddUp(
            String header, String first, String usual, String odd, String last) throws IOException {
        Chunk chunk = read(CSV, String.join("\n", header, first, (usual + "\n").repeat(30) + odd, last));
        assertThat(chunk.rows()).isEqualTo(33);
        assertThat(chunk.invalid()).hasSize(33).allMatch(run -> run.detail().contains("stray quote"));
    }

    @Test
    void norAFew() throws IOException {
        assertThat(read(CSV, "ts,device,load,note\n1,a,1,\"x\n2,a,1\n3,a,1,x\"\n")
                        .rows())
                .isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 20})
    void aNoteMayQuoteRowsIfTheOptionSaysSo(int quoted) throws IOException {
        String text = "ts,device,load,note\n1,a,2,\"wrong:\n" + "2,a,9,x\n".repeat(quoted) + "ignore them\"\n";
        Chunk chunk = read(CSV, text);
        assertThat(chunk.readings().size()).isZero();
        assertThat(chunk.invalid())
                .hasSize(quoted + 2)
                .allSatisfy(run -> assertThat(run.detail())
                        .contains("lines 2 to " + (quoted + 3), Chunk.TWO_WAYS, "option quotes"));
        assertThat(chunk.textOfRow().stream().map(List::getLast))
                .isEqualTo(text.lines().skip(1).toList());
        quotes = Quotes.TEXT;
        assertThat(describe(read(CSV, text))).isEqualTo("a 2000");
        quotes = Quotes.ROWS;
        assertThat(read(CSV, text).readings().size()).isEqualTo(quoted);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ts,device,load,note\n1,a,1,\"x\n2,a,1,5\"\n",
                "ts,device,load,note\r\n1,a,1,\"x\r\n\r\n1,a,1,5\"",
                "note,ts,device,load\r\"x,1,a,1\r5\",2,a,1\r",
                "ts,device,load\n1,\"a,1\n2,b\",2\n",
                "ts,device,note,load\n1,a,\"x,n/a\n2,a,5\",6\n",
                "ts;device;load;note\n1;a;1.500;\"x\n2;a;2.500;5\"\n"
            })
    void twoStrayQuotesHideNoRowInAnyColumn(String text) throws IOException {
        assertThat(read(CSV, text).invalid())
                .hasSize(2)
                .allMatch(run -> run.detail().contains("option quotes"));
    }

    @Test
    void norDoTheyInAHeader() {
        assertThatThrownBy(() -> read(CSV, "ts,device,load,\"note\n1,a,1,5\"\n2,a,1,\n"))
                .hasMessageContainingAll("line 1", "option quotes");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ts,device,load,volts\n1,a,2,230\n", "ts,device,load\n1,a,2\n"})
    void aTextThatHasLostItsLineEndsIsNoHeader(String text) throws IOException {
        assertThatThrownBy(() -> read(CSV, text.replace("\n", ""))).hasMessageContaining("--data-binary");
        assertThat(read(CSV, text.lines().findFirst().orElseThrow()).rows()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '\t' | 1.500 2.250       | 1500 2250
            '\t' | 1.500 950         | ? 950000
            '\t' | 1.500 950 0.5     | 1500 950000 500
            '\t' | 1.500 12,5        | ? 12500
            ' '  | 1.500 950         | ? 950000
            ;    | 1.500 2.250       | ? ?
            ;    | 1.500 0.250       | 1500 250
            ;    | 1,500 0,250       | 1500 250
            ;    | 1,500 0.250       | ? 250
            ;    | 0.5 1.500 0,5     | 500 ? 500
            """)
    void theWholeTextSettlesWhatAMarkMeans(char between, String loads, String expected) throws IOException {
        Chunk chunk = read(
                CSV,
                Stream.of(loads.split(" "))
                        .map(load -> "1" + between + "a" + between + load + "\n")
                        .collect(Collectors.joining("", HEADER.replace(',', between), "")));
        String[] read = new String[chunk.rows()];
        chunk.invalid().forEach(run -> read[run.first()] = run.detail().contains(Chunk.TWO_WAYS) ? "?" : run.detail());
        for (int reading = 0; reading < chunk.readings().size(); reading++) {
            read[chunk.rowOfReading()[reading]] = Long.toString(chunk.readings().longs(2)[reading]);
        }
        assertThat(read).containsExactly(expected.split(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ;    | 1;a;1.500;230.1 2;a;950;229.8           | true
            '\t' | 1;a;1.500;230.1 2;a;950;229.8           | true
            ;    | 1;a;1,500;230,1 2;a;950;229,8           | true
            ;    | 1.25;a;1.500;230 2.25;a;2.250;229       | true
            '\t' | 1.25;a;1.500;230 2.25;a;950;229         | true
            ;    | 1;a;1.500;230.1 2;a;2.250;229.8         | false
            ;    | 1;a;1.500;1.250 2;a;950;2 3;a;0.5;2.5   | false
            """)
    void anotherColumnSettlesAMarkOnlyIfItIsAValueAndNothingHereIsWhole(char between, String rows, boolean inDoubt)
            throws IOException {
        secondValue = true;
        // What settles a column comes long after the first survey could stop.
        String[] lines = rows.split(" ", 2);
        String text = "ts;device;load;volts " + (lines[0] + " ").repeat(3000) + lines[1];
        Chunk chunk = read(CSV, text.replace(' ', '\n').replace(';', between));
        assertThat(chunk.invalid()).allMatch(run -> run.detail().contains(Chunk.TWO_WAYS));
        assertThat(Arrays.stream(chunk.readings().longs(2), 0, chunk.readings().size())
                        .filter(load -> load == 1500))
                .hasSize(inDoubt ? 0 : 3000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            COMMA | 1.500    | a 1500000
            COMMA | −1.950,5 | a -1950500
            COMMA | 1.50     | has a point
            POINT | 1,950.5  | a 1950500
            POINT | 0,500    | has a comma
            """)
    void aStatedMarkLetsTheOtherStandBetweenThousands(DecimalMark stated, String load, String expected)
            throws IOException {
        mark = stated;
        assertThat(describe(read(CSV, "ts\tdevice\tload\n1\ta\t" + load))).containsPattern(expected + "\\b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ;    | 0.5 1.500 0,5 0.5 1.500   | line 4 contradicts | in line 3 a number
            ;    | 0,5 1,500 2,500 7 0.5     | line 6 contradicts | in lines 3 to 4 a number
            ;    | 0.5 1.500 1.234,5         | line 4 contradicts | in line 3 a number
            `\t` | 1.500 2.250 950           | line 4 contradicts | in lines 2 to 3 a number
            ,    | 1.500 7 "700,5"           | line 4 contradicts | in line 2 a number
            """)
    void aPipeStopsAtARowThatContradictsItsDecimalMark(char between, String loads, String where, String sent)
            throws IOException {
        live = true;
        TextReader reader = open(
                CSV,
                new ByteArrayInputStream(
                        textOf(between, List.of(loads.split(" "))).getBytes(UTF_8)));
        assertThatThrownBy(() -> reader.read(100)).hasMessageContainingAll(where, sent, "decimal-comma");
        assertThat(reader.takeFinished().rows() + 2).asString().isEqualTo(where.split(" ", -1)[1]);
    }

    @Test
    void aPipeThatDoesNotStopSavesOnlyWhatTheSameFileDoes() throws IOException {
        List<String> forms = List.of("0.5", "1.500", "\"0,5\"", "\"1,500\"", "950", "\"1.234,5\"", "oops");
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            String text = textOf(
                    ",;\t".charAt(round % 3),
                    random.ints(1 + random.nextInt(4), 0, forms.size())
                            .mapToObj(forms::get)
                            .toList());
            texts.clear();
            live = false;
            Map<Integer, Long> ofFile = loadsByRow(read(CSV, text));
            live = true;
            try {
                assertThat(loadsByRow(read(CSV, text)).entrySet()).as(text).isSubsetOf(ofFile.entrySet());
            } catch (SuretyException stop) {
                assertThat(stop).hasMessageContaining("contradicts the decimal mark");
            }
        }
    }

    private static Map<Integer, Long> loadsByRow(Chunk chunk) {
        return IntStream.range(0, chunk.readings().size())
                .boxed()
                .collect(Collectors.toMap(
                        row -> chunk.rowOfReading()[row],
                        row -> chunk.readings().longs(2)[row]));
    }

    private static String textOf(char between, List<String> loads) {
        return loads.stream()
                .map(load -> "1" + between + "a" + between + load + "\n")
                .collect(Collectors.joining("", HEADER.replace(',', between), ""));
    }

    @ParameterizedTest
    @CsvSource({
        "OLDEST_FIRST, SECOND, 01:50=1 02:10=2 02:40=3 02:10=4, lines 3 to 4 a time",
        "OLDEST_FIRST, FIRST, 00:00=1 01:00=1 02:00=1 02:00=1, line 4 a time",
        "NEWEST_FIRST, FIRST, 03:10=1 02:40=2 02:10=3 02:40=4, lines 3 to 4 a time"
    })
    void aPipeStopsAtARowThatContradictsItsOrder(RepeatedHour stated, DoubtfulHour hour, String rows, String sent)
            throws IOException {
        live = true;
        order = stated;
        doubtfulHour = hour;
        assertThat(readAutumn(rows.substring(0, rows.lastIndexOf(' ')))
                        .readings()
                        .size())
                .isEqualTo(3);
        assertThatThrownBy(() -> readAutumn(rows)).hasMessageContainingAll("line 5 contradicts", sent);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                OBJECT,
                "[" + OBJECT + "]",
                "\n { \"ts\" : 1 , \"device\" : \"a\" , \"load\" : 1 }",
                "[\n" + OBJECT + "\n]",
                "[{\n\"ts\":1}]"
            })
    void jsonThatIsReadAsCsvIsNamed(String json) {
        assertThatThrownBy(() -> read(CSV, json + "\n")).hasMessageContaining("looks like JSON");
    }

    @Test
    void soItIsInPlaceOfRowsWithNoHeader() throws IOException {
        columns = List.of("ts", "device", "load");
        assertThat(describe(read(CSV, OBJECT + "\n"))).contains("looks like JSON");
    }

    @Test
    void aRowWithAnotherSeparatorNamesIt() throws IOException {
        columns = List.of("ts", "device", "load");
        assertThat(describe(read(CSV, "1;a;41,5;230\n"))).contains("4 at ';'", "option separator");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\r", "\r\n"})
    void jsonLinesMayEndInReturns(String lineEnd) throws IOException {
        Chunk chunk = read(NDJSON, (OBJECT + lineEnd).repeat(1000));
        assertThat(chunk.readings().size()).isEqualTo(1000);
        assertThat(chunk.lineOfRow()[999]).isEqualTo(1000);
    }

    @Test
    void anAddressOfTwoLinesIsNotTakenForRows() throws IOException {
        Chunk chunk = read(CSV, "ts,device,load,address\n1,a,2,\"Unit 4, 9 Mill Lane,\nYork, UK\"\n");
        assertThat(describe(chunk)).isEqualTo("a 2000");
        chunk = read(CSV, "address,ts,device,load\n\"Unit 4, 9 Mill Lane,\nYork, UK\",1,a,2\n");
        assertThat(describe(chunk)).isEqualTo("a 2000");
    }

    @Test
    void pointsBetweenThousandsInATabbedFileCouldBeReadTwoWays() throws IOException {
        Chunk chunk = read(CSV, "ts\tdevice\tload\n1\ta\t950\n2\ta\t1.500\n");
        assertThat(chunk.invalid()).singleElement().matches(run -> run.detail().contains(Chunk.TWO_WAYS));
    }

    @Test
    void aQuotedFieldInABodyThatPausesMayLookLikeRows() throws IOException {
        TextReader reader = open(CSV, pipe("ts,device,load,note\n", "1,a,2,\"one\n", "b,c,d,e\n", "end\"\n"));
        assertThat(describe(reader.read(1))).isEqualTo("a 2000");
    }

    /** Gives one line for each read, as a slow writer does, and fails where a pipe would block for good. */
    private static InputStream pipe(String... lines) {
        List<String> left = new ArrayList<>(List.of(lines));
        return new InputStream() {
            private InputStream line = nullInputStream();

            @Override
            public int read() throws IOException {
                byte[] one = new byte[1];
                return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
            }

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                if (line.available() == 0) {
                    if (left.isEmpty()) {
                        throw new IOException("it waits for a line that has not been written");
                    }
                    line = new ByteArrayInputStream(left.removeFirst().getBytes(UTF_8));
                }
                return line.read(into, offset, length);
            }
        };
    }

    @Test
    void aStrayQuoteInAPipeHoldsBackNoRow() throws IOException {
        live = true;
        TextReader reader = open(CSV, pipe(HEADER, "1,a,\"41.5\n", "1,b,2\n"));
        assertThat(describe(reader.read(1))).contains("stray quote");
        assertThat(describe(reader.read(1))).isEqualTo("b 2000");
    }

    @Test
    void aQuotedFieldInAPipeMayStillSpanLines() throws IOException {
        live = true;
        TextReader reader =
                open(CSV, pipe("ts,device,load,note\n", "1,a,2,\"one, two, three, four\n", "five, six\n", "end\"\n"));
        assertThat(describe(reader.read(1))).isEqualTo("a 2000");
    }
}
