package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RewrittenQueriesTest extends Fixture {
    /** A difference of times has the whole query spelt again. */
    @ParameterizedTest
    @ValueSource(strings = {"5. / 2 + count(*)", "count(*) / 7.", "count(*) * 1e9 * 1e9 * 1e9", "count(*) / 1e-45"})
    void constantsKeepTheirTypes(String term) throws SQLException {
        String query = "select " + term + " from loads";

        assertThat(askRetained(query + " having max(window_end) - min(window_end) > interval '0 s'"))
                .isEqualTo(ask(query));
    }
}
