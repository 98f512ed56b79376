package io.surety.sql.bind;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.util.SqlShuttle;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among tasks whose names differ only in case, by how a query spells them. The validator ignores case and rewrites
 * a name as the first that matches, so it must be shown only the one that is meant.
 */
final class TaskNames {
    private final List<String> tasks;
    private final Set<String> written = new TreeSet<>();

    TaskNames(SqlNode query, List<String> tasks) {
        this.tasks = tasks;
        var _ = query.accept(new SqlShuttle() {
            @Override
            public @Nullable SqlNode visit(SqlCall call) {
                if (call instanceof SqlSelect select) {
                    note(select.getFrom());
                } else if (call.getKind() == SqlKind.EXPLICIT_TABLE) {
                    note(call.operand(0));
                }
                return super.visit(call);
            }
        });
    }

    /** False if the query gives a namesake's spelling, and not this task's. */
    boolean mayMean(String task) {
        return written.contains(task) || namesakesOf(task).stream().noneMatch(written::contains);
    }

    /** Refuses a query that could mean another task as well. */
    void requireMeant(String task) {
        List<String> namesakes = namesakesOf(task);
        if (namesakes.size() > 1
                && !written.stream().filter(task::equalsIgnoreCase).toList().equals(List.of(task))) {
            throw new Refusal("the names of tasks " + String.join(" and ", namesakes)
                    + " differ only in case, so a query can read only one of them, and must spell it exactly");
        }
    }

    private List<String> namesakesOf(String task) {
        return tasks.stream().filter(task::equalsIgnoreCase).toList();
    }

    private void note(@Nullable SqlNode from) {
        if (from instanceof SqlIdentifier name) {
            written.add(name.names.getLast());
        } else if (from instanceof SqlJoin join) {
            note(join.getLeft());
            note(join.getRight());
        } else if (from instanceof SqlCall call && call.getKind() == SqlKind.AS) {
            note(call.operand(0));
        }
    }
}
