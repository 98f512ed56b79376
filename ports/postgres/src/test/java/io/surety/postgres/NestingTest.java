package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NestingTest extends Fixture {
    private static final int LEVELS = 20;

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            @ || share; ''; repeat('0.5', 20)
            concat(@, share); ''; repeat('0.5', 20)
            @ || interval '1 month'; ''; repeat('1 mon', 20)
            @::text::float8; share; 0.5
            round(@ + share); share; 2
            (@ / 2.0)::int; home; 1
            4 / (@); home; 2
            date_trunc('hour', @); window_end; timestamptz '2027-01-15 08:00:00Z'
            date_bin('1 hour', @, '2001-01-01'); window_end; timestamptz '2027-01-15 08:00:00Z'
            seen + (@ - seen); window_end; timestamptz '2027-01-15 08:00:49Z'
            date_add(@, interval '1 hour'); window_end; timestamptz '2027-01-16 04:00:49Z'
            split_part(@, ' ', 1); name; 'it''s'
            array_to_string(string_to_array(@, ' '), ' '); name; 'it''s 2'
            array_cat(@, null); array[home]; array[2]
            """)
    void aTermIsNotCopiedAtEachLevel(String level, String innermost, String answer) throws SQLException {
        String term = innermost;
        for (int depth = 0; depth < LEVELS; depth++) {
            term = level.replace("@", term);
        }
        assertThat(askRetained("select x = %2$s from (select %1$s as x from loads where load = 2.049 group by %1$s) t"
                        .formatted(term, answer)))
                .containsExactly("t");
    }
}
