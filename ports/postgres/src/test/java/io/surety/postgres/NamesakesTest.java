package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.postgres.link.SqlTable;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class NamesakesTest extends Fixture {
    @Test
    void tasksThatDifferInCaseAreEachReadByTheirOwnSpelling() throws SQLException {
        results.tables.add(FakeResults.OLDER);
        results.tables.add(SqlTable.ofTask("Older", FakeResults.LOADS.columns(), FakeResults.LOADS.key()));

        assertThat(ask("select count(older.home) from Older")).containsExactly("1000");
        assertThat(ask("select count(*) from public.\"Older\"")).containsExactly("900");
        refused("select count(*) from \"OLDER\"", "42P01");
    }
}
