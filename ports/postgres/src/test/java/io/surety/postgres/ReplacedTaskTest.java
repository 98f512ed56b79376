package io.surety.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.postgres.link.SqlTable;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplacedTaskTest extends Fixture {
    private void replace() {
        List<Column> columns = new ArrayList<>(FakeResults.LOADS.columns());
        columns.set(0, new Column("home", ColumnType.DOUBLE));
        results.tables.set(0, SqlTable.ofTask("loads", columns, List.of()));
        results.taskId.incrementAndGet();
    }

    @Test
    void theDriverPreparesItsStatementAgain() throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("select max(home) from loads")) {
            for (int run = 0; run < 10; run++) {
                if (run == 8) {
                    replace();
                }
                ResultSet row = statement.executeQuery();
                assertThat(row.next()).isTrue();
                assertThat(row.getDouble(1)).isEqualTo(9);
            }
        }
    }

    @Test
    void aQueryDoesNotGoOnWithAnotherTask() {
        results.beforeRead = this::replace;
        refused("select max(home) from loads", "42P01");
    }
}
