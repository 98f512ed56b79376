package io.surety.sql.bind;

import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.LocalPart.Part;
import io.surety.query.plan.Zone;
import java.io.StringReader;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlAbstractParserImpl.LexicalState;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.SqlParserUtil;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplConstants;
import org.apache.calcite.sql.parser.babel.Token;
import org.apache.calcite.sql.parser.babel.TokenMgrError;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeName;

/** SQL's time zones. Calcite has no AT TIME ZONE, and no zone for a window, so they are respelled as forms that it takes. */
final class TimeZones {
    /** EXTRACT as a plain function: (time, part, zone). */
    static final SqlOperator EXTRACT =
            SqlBasicFunction.create("EXTRACT IN ZONE", ReturnTypes.BIGINT_NULLABLE, OperandTypes.VARIADIC);

    private static final List<Part> PARTS =
            List.of(Part.MINUTE, Part.HOUR, Part.ISODOW, Part.DAY, Part.MONTH, Part.YEAR);
    private static final List<String> WORDS = List.of("AT", "TIME", "ZONE");

    /** Where each name that follows an AT TIME ZONE begins. */
    private final List<SqlParserPos> names = new ArrayList<>();

    private final StringBuilder text;

    TimeZones(String sql, SqlParser.Config config) {
        text = new StringBuilder(sql);
        SqlBabelParserImpl lexer = new SqlBabelParserImpl(new StringReader(sql));
        lexer.setTabSize(1);
        lexer.switchTo(LexicalState.forConfig(config));
        List<Token> recent = new ArrayList<>();
        try {
            for (Token token = lexer.getNextToken();
                    token.kind != SqlBabelParserImplConstants.EOF;
                    token = lexer.getNextToken()) {
                if (recent.stream()
                        .map(word -> word.image.toUpperCase(Locale.ROOT))
                        .toList()
                        .equals(WORDS)) {
                    respell(sql, recent, token);
                }
                recent.add(token);
                recent.subList(0, Math.max(0, recent.size() - WORDS.size())).clear();
            }
        } catch (TokenMgrError _) {
            // The parser meets it too, and says where.
        }
    }

    /** The query with || for each AT TIME ZONE, which binds much as it does. Nothing has moved. */
    String text() {
        return text.toString();
    }

    /** Any other call is given back as it is. Called before its operands are respelled. */
    SqlCall respell(SqlCall call) {
        if (isAtTimeZone(call)) {
            throw new Refusal(
                    call,
                    "AT TIME ZONE is supported only as EXTRACT(part FROM time AT TIME ZONE 'name'); put a computed time in parentheses");
        }
        SqlParserPos place = call.getParserPosition();
        if (call.getKind() == SqlKind.EXTRACT
                && call.operandCount() == 2
                && call.operand(0) instanceof SqlIntervalQualifier unit) {
            SqlNode part = SqlLiteral.createCharString(
                    Objects.requireNonNullElse(
                            unit.timeFrameName, unit.getUnit().name()),
                    unit.getParserPosition());
            return call.operand(1) instanceof SqlCall zoned && isAtTimeZone(zoned)
                    ? EXTRACT.createCall(place, zoned.operand(0), part, zoned.operand(1))
                    : EXTRACT.createCall(place, call.operand(1), part, SqlLiteral.createCharString("UTC", place));
        }
        String function = call.getOperator().getName();
        if ((function.equalsIgnoreCase("TUMBLE") || function.equalsIgnoreCase("HOP"))
                && call.operandCount() > 0
                && call.getOperandList().getLast() instanceof SqlCharStringLiteral zone) {
            call.setOperand(call.operandCount() - 1, new WindowZone(named(zone), zone.getParserPosition()));
        }
        return call;
    }

    /** A window's zone, as an interval in the place of its offset. */
    static final class WindowZone extends SqlIntervalLiteral {
        final Zone zone;

        private WindowZone(Zone zone, SqlParserPos place) {
            super(1, "0", new SqlIntervalQualifier(TimeUnit.SECOND, null, place), SqlTypeName.INTERVAL_SECOND, place);
            this.zone = zone;
        }

        @Override
        public SqlIntervalLiteral clone(SqlParserPos place) {
            return new WindowZone(zone, place);
        }
    }

    /** What a respelled EXTRACT asks for. */
    static Expression.LocalPart partOf(SqlCall extract) {
        String name = extract.<SqlLiteral>operand(1).getValueAs(String.class);
        Part part = PARTS.stream()
                .filter(known -> known.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new Refusal(
                        extract,
                        "EXTRACT takes " + PARTS.stream().map(Part::name).collect(Collectors.joining(", "))));
        return new Expression.LocalPart(part, named(extract.operand(2)));
    }

    /** Offsets such as 'UTC+2' are refused, since PostgreSQL and Java give them opposite signs. */
    static Zone named(SqlLiteral literal) {
        String name = literal.getValueAs(String.class);
        return ZoneId.getAvailableZoneIds().stream()
                .filter(name::equalsIgnoreCase)
                .findFirst()
                .map(id -> Zone.of(id, ZoneId.of(id).getRules()))
                .orElseThrow(() -> new Refusal(
                        literal,
                        "there is no time zone '" + name + "'; name a place, such as 'Europe/Berlin', or 'UTC'"));
    }

    private boolean isAtTimeZone(SqlCall call) {
        return call.getOperator().equals(SqlStdOperatorTable.CONCAT)
                && call.operand(1) instanceof SqlCharStringLiteral name
                && names.stream().anyMatch(name.getParserPosition()::startsAt);
    }

    private void respell(String sql, List<Token> words, Token name) {
        if (name.kind != SqlBabelParserImplConstants.QUOTED_STRING) {
            throw new Refusal(name.beginLine, name.beginColumn, "a time zone is a constant, such as 'Europe/Berlin'");
        }
        for (Token word : words) {
            int at = SqlParserUtil.lineColToIndex(sql, word.beginLine, word.beginColumn);
            text.replace(
                    at,
                    at + word.image.length(),
                    word.equals(words.getFirst()) ? "||" : " ".repeat(word.image.length()));
        }
        names.add(new SqlParserPos(name.beginLine, name.beginColumn));
    }
}
