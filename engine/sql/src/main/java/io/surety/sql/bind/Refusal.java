package io.surety.sql.bind;

import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Why a query cannot run, and where in its text. */
public final class Refusal extends RuntimeException {
    private final String reason;
    private final int line;
    private final int column;

    /** A refusal that has no place yet. Until it is given one, it points at the start of the query. */
    public Refusal(String reason) {
        this(0, 0, reason);
    }

    Refusal(SqlNode node, String reason) {
        this(node.getParserPosition().getLineNum(), node.getParserPosition().getColumnNum(), reason);
    }

    Refusal(int line, int column, String reason) {
        super("line " + Math.max(1, line) + ", column " + Math.max(1, column) + ": " + reason, null, false, false);
        this.reason = reason;
        this.line = line;
        this.column = column;
    }

    /** Without its place. */
    String reason() {
        return reason;
    }

    /** Calcite tells that from its other refusals only by its words. */
    public boolean isOfUnknownColumn() {
        return reason.matches("Column '.*' not found in .*");
    }

    /** Keeps the innermost place. */
    Refusal orAt(SqlNode node) {
        SqlParserPos position = node.getParserPosition();
        return line > 0 && column > 0 ? this : new Refusal(position.getLineNum(), position.getColumnNum(), reason);
    }
}
