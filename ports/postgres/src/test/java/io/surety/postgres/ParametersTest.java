package io.surety.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.postgres.wire.Literals;
import java.math.BigDecimal;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.HexFormat;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParametersTest extends Fixture {
    private static final String ROW = " from loads where home = 5 and window_end = '2027-01-15 08:00:20Z'";

    @ParameterizedTest
    @ValueSource(strings = {"prepareThreshold=0", "prepareThreshold=-1"})
    void aNumericWithNoFractionIsNoInteger(String mode) throws SQLException {
        try (PreparedStatement statement = connect(mode).prepareStatement("select home / ?, home * ?" + ROW)) {
            statement.setBigDecimal(1, new BigDecimal(4));
            statement.setBigDecimal(2, new BigDecimal("1E+2"));
            assertThat(lines(statement.executeQuery())).containsExactly("1.25|500");
        }
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            1184, 7fffffffffffffff, infinity
            1114, 8000000000000000, -infinity
            1082, 7fffffff, infinity
            1082, 80000000, -infinity
            1700, 00000000d0000000, Infinity
            1700, 00000000f0000000, -Infinity
            """)
    void aBinaryInfinityIsReadAsItsText(int type, String bytes, String text) {
        assertThat(Literals.of(type, true, Optional.of(HexFormat.of().parseHex(bytes))))
                .isEqualTo(Literals.of(type, false, Optional.of(text.getBytes(UTF_8))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            load / ? | numeric | 0.5 | 10.04
            load % ? | numeric | 1.5 | 0.520
            load * ? | numeric | 0.25 | 1.25500
            ? - load | numeric | 0.0001 | -5.0199
            load / (?) | numeric | 0.5 | 10.04
            share / ? | float8 | 2.5 | 0.2
            home / ? | int8 | 2 | 2
            ? * interval '1 s' | float8 | 2 | 00:00:02
            home = any(?) | _int8 | {5,7} | t
            home <> all(?) | _int8 | {5,7} | f
            home = any(?::bigint[]) | _int8 | {5,7} | t
            name = any(?) | _text | {a} | f
            """)
    void aParameterTakesTheTypeOfItsPlace(String term, String type, String value, String answer) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("select " + term + ROW)) {
            statement.setObject(1, value, Types.OTHER);
            assertThat(lines(statement.executeQuery())).containsExactly(answer);
            assertThat(statement.getParameterMetaData().getParameterTypeName(1)).isEqualTo(type);
        }
    }
}
