package io.surety.cli;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Rows of text, in columns as wide as their contents. */
final class Table {
    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    Table(String... headings) {
        widths = new int[headings.length];
        add((Object[]) headings);
    }

    /** A null shows as a dash. */
    void add(@Nullable Object... cells) {
        List<String> row =
                Arrays.stream(cells).map(cell -> Objects.toString(cell, "-")).toList();
        for (int column = 0; column < widths.length; column++) {
            widths[column] = Math.max(widths[column], row.get(column).length());
        }
        rows.add(row);
    }

    /** Prints a row for each entry after an empty line, or nothing if there are none. */
    <T> void print(List<T> entries, BiConsumer<Table, T> addRow) {
        if (!entries.isEmpty()) {
            entries.forEach(entry -> addRow.accept(this, entry));
            System.out.print("\n" + this);
        }
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        for (List<String> row : rows) {
            for (int column = 0; column < widths.length - 1; column++) {
                text.append(row.get(column))
                        .repeat(' ', widths[column] - row.get(column).length() + 2);
            }
            text.append(row.getLast()).append('\n');
        }
        return text.toString();
    }
}
