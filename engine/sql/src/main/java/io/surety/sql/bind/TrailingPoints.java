package io.surety.sql.bind;

import java.io.StringReader;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.parser.SqlAbstractParserImpl.LexicalState;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImplConstants;
import org.apache.calcite.sql.parser.babel.Token;
import org.apache.calcite.sql.util.SqlShuttle;

/** Marks numbers such as {@code 60.} as decimals. Calcite's parser drops the point, so a division would truncate. */
final class TrailingPoints extends SqlShuttle {
    private final List<SqlParserPos> places = new ArrayList<>();

    TrailingPoints(String sql, SqlParser.Config config) {
        SqlBabelParserImpl lexer = new SqlBabelParserImpl(new StringReader(sql));
        lexer.setTabSize(1);
        lexer.switchTo(LexicalState.forConfig(config));
        for (Token token = lexer.getNextToken();
                token.kind != SqlBabelParserImplConstants.EOF;
                token = lexer.getNextToken()) {
            if (token.kind == SqlBabelParserImplConstants.DECIMAL_NUMERIC_LITERAL && token.image.endsWith(".")) {
                places.add(new SqlParserPos(token.endLine, token.endColumn));
            }
        }
    }

    @Override
    public SqlNode visit(SqlLiteral literal) {
        SqlParserPos place = literal.getParserPosition();
        return literal instanceof SqlNumericLiteral number && places.stream().anyMatch(place::overlaps)
                ? new WholeDecimal(number, place)
                : literal;
    }

    /** A DECIMAL with no places. */
    static final class WholeDecimal extends SqlNumericLiteral {
        private WholeDecimal(SqlNumericLiteral number, SqlParserPos place) {
            super(number.getValueAs(BigDecimal.class), number.getPrec(), 0, true, place);
        }

        @Override
        public SqlNumericLiteral clone(SqlParserPos place) {
            return new WholeDecimal(this, place);
        }
    }
}
