package io.surety.sql.bind;

import io.surety.query.plan.Stage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeSystem;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.validate.SelectScope;
import org.apache.calcite.sql.validate.SqlValidatorCatalogReader;
import org.apache.calcite.sql.validate.SqlValidatorImpl;
import org.apache.calcite.sql.validate.SqlValidatorScope;

/** Calcite's validator, stopped as soon as what it expands is too large. Only it knows what a star or a name stands for. */
final class BoundedValidator extends SqlValidatorImpl {
    /** A subquery may have columns that nothing reads, and those are in no row. */
    private static final int MAX_STAR_COLUMNS = 16 * Stage.MAX_COLUMNS;

    /** It copies a term as it qualifies its names, and keeps the type of each copy. */
    private static final int MAX_TERMS = 200_000;

    private static final int MAX_JOINED_COLUMNS = 300_000;

    private int typedTerms;
    private int walkedTerms;

    /** Each join has a type with the columns of all the joins before it. */
    static final class Types extends SqlTypeFactoryImpl {
        private int joinedColumns;

        Types() {
            super(RelDataTypeSystem.DEFAULT);
        }

        @Override
        public RelDataType createJoinType(RelDataType... sides) {
            joinedColumns +=
                    Arrays.stream(sides).mapToInt(RelDataType::getFieldCount).sum();
            if (joinedColumns > MAX_JOINED_COLUMNS) {
                throw Effort.tooLarge();
            }
            return super.createJoinType(sides);
        }
    }

    BoundedValidator(SqlOperatorTable operators, SqlValidatorCatalogReader catalog, Types types, Config config) {
        super(operators, catalog, types, config);
    }

    @Override
    public RelDataType deriveType(SqlValidatorScope scope, SqlNode term) {
        Effort.requireTime();
        if (getValidatedNodeTypeIfKnown(term) == null && ++typedTerms > MAX_TERMS) {
            throw Effort.tooLarge();
        }
        return super.deriveType(scope, term);
    }

    /** This walks a selected expression again wherever ORDER BY names it. */
    @Override
    protected void inferUnknownTypes(RelDataType type, SqlValidatorScope scope, SqlNode term) {
        if (++walkedTerms > MAX_TERMS) {
            throw Effort.tooLarge();
        }
        super.inferUnknownTypes(type, scope, term);
    }

    @Override
    protected void addToSelectList(
            List<SqlNode> columns,
            Set<String> aliases,
            List<Map.Entry<String, RelDataType>> fields,
            SqlNode column,
            SelectScope scope,
            boolean withSystemColumns) {
        if (columns.size() >= MAX_STAR_COLUMNS) {
            throw new Refusal(
                    scope.getNode(),
                    "a row may have " + Stage.MAX_COLUMNS + " columns, and with its * this has over "
                            + MAX_STAR_COLUMNS);
        }
        super.addToSelectList(columns, aliases, fields, column, scope, withSystemColumns);
    }
}
