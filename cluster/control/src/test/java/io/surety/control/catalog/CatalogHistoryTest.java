package io.surety.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.control.catalog.requests.Request;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatalogHistoryTest {
    @Test
    void aRequestWhoseReceiptMayHaveBeenDroppedIsNotTakenForANewOne() {
        CatalogHistory history = LongStream.rangeClosed(1, 292)
                .mapToObj(version -> new CatalogHistory.Receipt(-version, version, Request.NO_CHANGES, null))
                .reduce(CatalogHistory.empty(3), CatalogHistory::with, (_, last) -> last);

        assertThat(history.receipts()).hasSize(256);
        assertThat(history.receiptOf(-37, 0)).isPresent();
        assertThatThrownBy(() -> history.receiptOf(-36, 35)).hasMessageContaining("too many other changes");
        assertThat(history.receiptOf(5, 36)).isEmpty();
    }
}
