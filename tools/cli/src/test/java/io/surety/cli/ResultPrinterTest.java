package io.surety.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.cli.ResultPrinter.Format;
import org.junit.jupiter.api.Test;

class ResultPrinterTest {
    private static final String RESULT = """
            {"task": "t", "window_end": 1800000001, "slide_readings": 9, "globals": {"median": 2.431},
             "quality": {"level": "approximate", "rank_error": 0.0000001, "complete": false, "coverage": 0.8,
                         "degraded": true, "delayed": false, "cause": "partition 2 is behind"},
             "columns": ["name", "total"], "rows": [["a,\\"b", 123456789012345678.901], ["c", null]]}""";

    @Test
    void aLineOfChangesSaysWhetherItReplacesAllRows() {
        ResultPrinter json = new ResultPrinter(Format.JSON, 0);
        assertThat(json.renderChanges("{\"rows\":[[1.10]]}", true)).isEqualTo("{\"rows\":[[1.10]],\"whole\":true}\n");
        assertThat(json.renderChanges("{\"rows\":[]}", false)).isEqualTo("{\"rows\":[],\"whole\":false}\n");

        ResultPrinter table = new ResultPrinter(Format.TABLE, 1);
        assertThat(table.renderChanges(RESULT, true)).endsWith("  whole: replaces all earlier rows\n");
        assertThat(table.renderChanges(RESULT, false)).isEqualTo(table.render(RESULT));
    }

    @Test
    void csvHasNoFormula() {
        assertThat(new ResultPrinter(Format.CSV, 0).render(RESULT.replace("\"c\", null", "\"=1+2\", -5")))
                .contains(",'=1+2,-5,");
    }

    @Test
    void csvShowsAGap() {
        assertThat(new ResultPrinter(Format.CSV, 0)
                        .render(RESULT.replace("\"degraded\"", "\"gap\": [7, 9], \"degraded\"")))
                .endsWith(",0.8,,7..9\n");
    }

    @Test
    void everyFormatShowsDoubts() {
        String result = RESULT.replace("\"degraded\"", """
                "doubts": [{"cause": "decided_again", "from": 1, "to": 2},
                  {"cause": "stop", "source": "meters", "from": 3, "to": 4}], "degraded\"""");
        String doubts = "decided_again 1..2; stop meters 3..4";
        assertThat(new ResultPrinter(Format.CSV, 0).render(result)).endsWith(",0.8," + doubts + ",\n");
        assertThat(new ResultPrinter(Format.TABLE, 0).render(result)).contains("  doubts=" + doubts + "  ");
    }

    @Test
    void csvHasOneHeaderAndKeepsEveryDigit() {
        ResultPrinter printer = new ResultPrinter(Format.CSV, 0);
        String rows = """
                1800000001,"a,""b",123456789012345678.901,approximate,0.0000001,0.8,,
                1800000001,c,,approximate,0.0000001,0.8,,
                """;
        assertThat(printer.render(RESULT))
                .isEqualTo("window_end,name,total,level,rank_error,coverage,doubts,gap\n" + rows);
        assertThat(printer.render(RESULT)).isEqualTo(rows);
        assertThat(printer.render("{\"window_end\": 1, \"rows\": []}")).isEmpty();
    }

    @Test
    void aTableSaysWhatItLeftOutAndWhyItIsNotExact() {
        assertThat(new ResultPrinter(Format.TABLE, 1).render(RESULT)).isEqualTo("""
                        1800000001 (2027-01-15T08:00:01Z)  approximate  rank_error=0.0000001  coverage=0.8  degraded  \
                        (partition 2 is behind)  slide_readings=9  median=2.431
                          name  total
                          a,"b  123456789012345678.901
                          and 1 more rows
                        """);
    }
}
