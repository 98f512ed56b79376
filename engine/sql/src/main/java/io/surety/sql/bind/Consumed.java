package io.surety.sql.bind;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.dialect.AnsiSqlDialect;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a syntax tree that the binder has given a meaning. Calcite takes far more SQL than Surety runs, and more
 * with each version, so any other part is refused: ignoring it could change the answer.
 */
final class Consumed {
    private static final int MAX_QUOTED_CHARS = 60;

    private final Set<SqlNode> nodes = Collections.newSetFromMap(new IdentityHashMap<>());

    /** Notes a node, but not its operands. */
    <T extends SqlNode> T node(T node) {
        nodes.add(node);
        return node;
    }

    /** Notes a node and everything in it. */
    void whole(@Nullable SqlNode node) {
        if (node != null) {
            nodes.add(node);
            partsOf(node).forEach(this::whole);
        }
    }

    /** Refuses the first part of a tree that was not noted. A list has no meaning beyond its items. */
    void refuseRest(SqlNode node) {
        for (SqlNode part : partsOf(node)) {
            if (!(part instanceof SqlNodeList) && !nodes.contains(part)) {
                throw new Refusal(part, quote(part) + " is not supported here").orAt(node);
            }
            refuseRest(part);
        }
    }

    private static List<SqlNode> partsOf(SqlNode node) {
        List<@Nullable SqlNode> parts = new ArrayList<>();
        if (node instanceof SqlNodeList list) {
            parts.addAll(list);
        } else if (node instanceof SqlCall call) {
            parts.add(call.getFunctionQuantifier());
            parts.addAll(call.getOperandList());
        }
        return parts.stream().filter(Objects::nonNull).toList();
    }

    private static String quote(SqlNode node) {
        String text = node.toSqlString(AnsiSqlDialect.DEFAULT)
                .getSql()
                .replace("`", "")
                .replaceAll("\\s+", " ");
        return text.length() > MAX_QUOTED_CHARS ? text.substring(0, MAX_QUOTED_CHARS) + "..." : text;
    }
}
