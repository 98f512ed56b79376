package io.surety.sql.bind;

import java.util.List;
import java.util.Map;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlHopTableFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.SqlTumbleTableFunction;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlNameMatcher;
import org.jspecify.annotations.Nullable;

/** Calcite's own, except that a window over a task's rows replaces their window_end, and does not add a second. */
final class StandardOperators implements SqlOperatorTable {
    private static final Map<SqlOperator, SqlOperator> WINDOWS = Map.of(
            SqlStdOperatorTable.HOP,
                    new SqlHopTableFunction() {
                        @Override
                        public SqlReturnTypeInference getRowTypeInference() {
                            return StandardOperators::windowed;
                        }
                    },
            SqlStdOperatorTable.TUMBLE,
                    new SqlTumbleTableFunction() {
                        @Override
                        public SqlReturnTypeInference getRowTypeInference() {
                            return StandardOperators::windowed;
                        }
                    });

    @Override
    public void lookupOperatorOverloads(
            SqlIdentifier name,
            @Nullable SqlFunctionCategory category,
            SqlSyntax syntax,
            List<SqlOperator> found,
            SqlNameMatcher matcher) {
        SqlStdOperatorTable.instance().lookupOperatorOverloads(name, category, syntax, found, matcher);
        found.replaceAll(operator -> WINDOWS.getOrDefault(operator, operator));
    }

    @Override
    public List<SqlOperator> getOperatorList() {
        return SqlStdOperatorTable.instance().getOperatorList();
    }

    private static RelDataType windowed(SqlOperatorBinding call) {
        RelDataType input = call.getOperandType(0);
        return call.getTypeFactory()
                .builder()
                .kind(input.getStructKind())
                .addAll(input.getFieldList().stream()
                        .filter(field -> !Windows.replaces(field.getName()))
                        .toList())
                .add("window_start", SqlTypeName.TIMESTAMP, 3)
                .add("window_end", SqlTypeName.TIMESTAMP, 3)
                .build();
    }
}
