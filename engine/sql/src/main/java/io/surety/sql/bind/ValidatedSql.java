package io.surety.sql.bind;

import io.surety.protocol.ColumnType;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.plan.Expression;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.config.CalciteConnectionProperty;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.runtime.CalciteContextException;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlBasicAggFunction;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.util.SqlOperatorTables;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql.validate.SqlDelegatingConformance;
import org.apache.calcite.sql.validate.SqlValidator;
import org.jspecify.annotations.Nullable;

/** A query that Calcite has parsed and validated: every column is qualified, stars are expanded, grouping is legal. */
final class ValidatedSql {
    // The Babel parser reserves few words, so columns may have names such as value and power.
    private static final SqlParser.Config PARSER = SqlParser.config()
            .withParserFactory(SqlBabelParserImpl.FACTORY)
            .withConformance(new SqlDelegatingConformance(SqlConformanceEnum.LENIENT) {
                // The parser would let an OFFSET override the first number of LIMIT m, n.
                @Override
                public boolean isLimitStartCountAllowed() {
                    return false;
                }
            })
            .withUnquotedCasing(Casing.UNCHANGED)
            .withCaseSensitive(false);
    private static final SqlValidator.Config VALIDATOR = SqlValidator.Config.DEFAULT
            .withIdentifierExpansion(true)
            .withCallRewrite(false)
            .withTypeCoercionEnabled(false);
    private static final SqlOperatorTable OPERATORS = SqlOperatorTables.chain(
            new StandardOperators(),
            SqlOperatorTables.of(Respelling.PERCENTILE, TimeZones.EXTRACT),
            SqlOperatorTables.of(Stream.concat(AggregateCall.KINDS.stream(), Stream.of("MEDIAN"))
                    .filter(name -> SqlStdOperatorTable.instance().getOperatorList().stream()
                            .noneMatch(standard -> standard.getName().equals(name)))
                    .map(name -> SqlBasicAggFunction.create(
                            name, SqlKind.OTHER_FUNCTION, ValidatedSql::typeOfAggregate, OperandTypes.VARIADIC))
                    .toList()));

    private final SqlValidator validator;
    private final SqlNode root;
    private final Respelling respelling;

    ValidatedSql(String sql, Catalog catalog) {
        TimeZones zones = new TimeZones(sql, PARSER);
        respelling = new Respelling(zones);
        SqlNode parsed = Objects.requireNonNull(parse(zones.text()).accept(respelling));
        BoundedValidator.Types types = new BoundedValidator.Types();
        CalciteSchema schema = CalciteSchema.createRootSchema(false, false);
        List<String> streams =
                catalog.streams().stream().map(StreamDefinition::name).toList();
        streams.forEach(name -> schema.add(name, new StreamTable(() -> new Relations(catalog).named(name))));
        TaskNames tasks = new TaskNames(parsed, catalog.taskNames());
        catalog.taskNames().stream()
                .filter(task -> streams.stream().noneMatch(task::equalsIgnoreCase) && tasks.mayMean(task))
                .forEach(task -> schema.add(task, new StreamTable(() -> {
                    tasks.requireMeant(task);
                    return new Relations(catalog).named(task);
                })));
        var connection = CalciteConnectionConfig.DEFAULT.set(CalciteConnectionProperty.CASE_SENSITIVE, "false");
        validator = new BoundedValidator(
                OPERATORS, new CalciteCatalogReader(schema, List.of(), types, connection), types, VALIDATOR);
        try {
            root = validator.validate(parsed);
        } catch (CalciteContextException invalid) {
            Throwable cause = Objects.requireNonNullElse(invalid.getCause(), invalid);
            boolean quoted = sql.lines()
                    .skip(Math.max(0, invalid.getPosLine() - 1))
                    .limit(1)
                    .anyMatch(line -> line.startsWith("\"", invalid.getPosColumn() - 1));
            throw new Refusal(
                    invalid.getPosLine(),
                    invalid.getPosColumn(),
                    Hints.ofValidation(firstLine(cause), quoted, catalog));
        } catch (Refusal | SuretyException explained) {
            throw explained;
        } catch (RuntimeException | AssertionError unexplained) {
            // Calcite's parser takes forms that its validator has no rule, and no message, for.
            throw new Refusal(parsed, "this form of query is not supported");
        }
    }

    SqlNode root() {
        return root;
    }

    /** The time of a table's FOR SYSTEM_TIME, if it has one. */
    @Nullable
    SqlNode periodOf(SqlIdentifier table) {
        return respelling.periods.get(table.getParserPosition());
    }

    /** An ORDER BY item, with the select list's names and numbers replaced by what they stand for. */
    SqlNode expandOrder(SqlSelect select, SqlNode item, Scope from) {
        // Calcite would cut any number down to an int, and take that for a column's.
        if (item instanceof SqlNumericLiteral) {
            var _ = Literals.wholeNumber(item, select.getSelectList().size());
        }
        if (!AggregateCall.occursIn(item)) {
            return validator.expandOrderExpr(select, item);
        }
        // Calcite prefers a selected name even inside an aggregate, where SQL means the column.
        return Objects.requireNonNull(item.accept(new SqlShuttle() {
            private int aggregates;

            @Override
            public @Nullable SqlNode visit(SqlCall call) {
                int entered = AggregateCall.isAggregate(call) ? 1 : 0;
                aggregates += entered;
                SqlNode expanded = super.visit(call);
                aggregates -= entered;
                return expanded;
            }

            @Override
            public SqlNode visit(SqlIdentifier name) {
                boolean isColumn = aggregates > 0 && (name.isStar() || from.find(name) != null);
                return isColumn ? name : validator.expandOrderExpr(select, name);
            }
        }));
    }

    /** The number of arguments is left to {@link AggregateCall}, which can say what to write. */
    private static @Nullable RelDataType typeOfAggregate(SqlOperatorBinding call) {
        return (call.getOperandCount() == 0 ? ReturnTypes.BIGINT : ReturnTypes.ARG0_FORCE_NULLABLE)
                .inferReturnType(call);
    }

    private static SqlNode parse(String sql) {
        SqlNodeList statements;
        try {
            statements = SqlParser.create(sql, PARSER).parseStmtList();
        } catch (SqlParseException malformed) {
            SqlParserPos position = Objects.requireNonNullElse(malformed.getPos(), SqlParserPos.ZERO);
            String reason = malformed.getCause() instanceof StackOverflowError
                    ? "the query is nested too deeply"
                    : firstLine(malformed).replaceFirst("\\s+at line \\d+, column \\d+\\.?", "");
            throw new Refusal(
                    position.getLineNum(), position.getColumnNum(), "syntax error: " + Hints.ofSyntax(reason));
        }
        if (statements.isEmpty()) {
            throw new Refusal("there is no query, only a comment");
        }
        if (statements.size() != 1 || !statements.get(0).isA(SqlKind.QUERY)) {
            throw new Refusal(statements.getLast(), "a task is one SELECT query");
        }
        Effort.measure(statements.get(0));
        return Objects.requireNonNull(statements.get(0).accept(new TrailingPoints(sql, PARSER)));
    }

    private static String firstLine(Throwable error) {
        return String.valueOf(error.getMessage()).lines().findFirst().orElse("");
    }

    /** A task is planned only once its name turns out to be read, and not to be some subquery's. */
    private static final class StreamTable extends AbstractTable {
        private final Supplier<Relation> relation;

        StreamTable(Supplier<Relation> relation) {
            this.relation = relation;
        }

        @Override
        public RelDataType getRowType(RelDataTypeFactory types) {
            RelDataTypeFactory.Builder row = types.builder();
            for (Relation.Field column : relation.get().fields()) {
                ColumnType type = column.value().type();
                switch (type.kind()) {
                    case DECIMAL -> row.add(column.name(), SqlTypeName.DECIMAL, type.precision(), type.scale());
                    case TIMESTAMP -> row.add(column.name(), SqlTypeName.TIMESTAMP, 3);
                    default ->
                        row.add(column.name(), SqlTypeName.valueOf(type.kind().name()));
                }
                row.nullable(column.value() instanceof Expression.Call
                        && column.value().readsInput());
            }
            return row.build();
        }
    }
}
